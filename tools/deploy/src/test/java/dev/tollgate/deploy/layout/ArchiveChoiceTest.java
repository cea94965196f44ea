package dev.tollgate.deploy.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ArchiveChoiceTest {
    private static final String OPTIONS = "?endpoint=http://127.0.0.1:1&region=eu-1";

    @Test
    void aShortUrlAndItsKeysComeFromTheVariables() throws IOException {
        ArchiveChoice choice = ArchiveChoice.of(
                "s3://old/gate",
                null,
                Map.of(
                        "AWS_ENDPOINT_URL",
                        "http://127.0.0.1:1",
                        "AWS_REGION",
                        "eu-1",
                        "AWS_ACCESS_KEY_ID",
                        "id",
                        "AWS_SECRET_ACCESS_KEY",
                        "secret"));

        assertThat(choice.setting().url()).isEqualTo("s3://old/gate" + OPTIONS);
        assertThat(choice.credentials())
                .isEqualTo("[default]\naws_access_key_id = id\naws_secret_access_key = secret\n");
    }

    @Test
    void anArchiveThatNoReplicaCouldOpenIsRefused() {
        for (String url : List.of("", "/mnt/old", "file://old", "gs://old", "s3://old", "s3://old" + OPTIONS)) {
            assertThatThrownBy(() -> ArchiveChoice.of(url, null, Map.of()))
                    .isInstanceOf(InvalidInputException.class)
                    .hasMessageContaining("--archive");
        }
    }
}
