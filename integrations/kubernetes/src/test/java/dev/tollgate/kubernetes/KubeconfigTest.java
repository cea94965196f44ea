package dev.tollgate.kubernetes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.InvalidInputException;
import io.fabric8.kubernetes.client.KubernetesClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No test here makes a call. */
class KubeconfigTest {
    private static final String CONTEXT = """
            current-context: here
            contexts: [{name: here, context: {cluster: here, user: me}}]
            """;

    @TempDir
    Path folder;

    @Test
    void aTokenFileIsReadAgainWhenItChanges() throws IOException {
        Path token = Files.writeString(folder.resolve("token"), "first\n");
        try (KubernetesClient client = connect(CONTEXT + """
                clusters: [{name: here, cluster: {server: "https://127.0.0.1:1"}}]
                users: [{name: me, user: {tokenFile: token}}]
                """)) {
            var tokens = client.getConfiguration().getOauthTokenProvider();
            assertThat(tokens.getToken()).isEqualTo("first");
            Files.writeString(token, "second\n");
            assertThat(tokens.getToken()).isEqualTo("second");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{}", "a: [", CONTEXT, CONTEXT + "clusters: [{name: here, cluster: {}}]"})
    void aFileThatNamesNoServerIsRefusedAndNoDefaultTakesItsPlace(String text) {
        assertThatThrownBy(() -> connect(text))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith("--kubeconfig");
    }

    private KubernetesClient connect(String text) throws IOException {
        return Kubeconfig.connect(Files.writeString(folder.resolve("kubeconfig"), text));
    }
}
