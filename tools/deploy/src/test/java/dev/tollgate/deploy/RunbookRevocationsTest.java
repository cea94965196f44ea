package dev.tollgate.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Revocations;
import dev.tollgate.transport.EventLoops;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The runbook's calls as the operator, with the real curl and openssl. */
@Timeout(120)
class RunbookRevocationsTest {
    private static final String NODE = "eu-agent-1";

    enum Listed {
        NOTHING(true),
        ANOTHER_NODE(true),
        ITS_EARLIER_CERTIFICATES(true),
        ITS_HASH(false),
        ITS_NAME(false),
        GARBAGE(false);

        final boolean isTrusted;

        Listed(boolean isTrusted) {
            this.isTrusted = isTrusted;
        }
    }

    @TempDir
    Path folder;

    private final EventLoops loops = new EventLoops();
    private final List<String> tokens = new CopyOnWriteArrayList<>();

    @AfterEach
    void stop() {
        loops.close();
    }

    @ParameterizedTest
    @EnumSource
    void theOperatorsTokenGoesToNoRevokedNode(Listed listed) throws Exception {
        Authority authority = Authority.create();
        Authority.Identity node = authority.issue(NODE, List.of("127.0.0.1"));
        Path kit = Files.createDirectory(folder.resolve("kit"));
        Files.writeString(kit.resolve("authority.pem"), authority.identity().certificate());
        Files.writeString(kit.resolve("operator.token"), "secret");
        Documents.write(
                kit.resolve("cluster.json"),
                Map.of("nodes", List.of(Map.of("role", "agent", "url", "https://127.0.0.1:" + serve(node)))));
        list(listed, Files.writeString(folder.resolve("node.pem"), node.certificate()), kit.resolve(Revocations.FILE));

        String runbook = Path.of("../../deploy/runbook.sh").toAbsolutePath().toString();
        Process bash = new ProcessBuilder("bash", "-c", ". \"$0\"; api \"$TOLLGATE_URL/v1/topology\"", runbook)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        String said = new String(bash.getInputStream().readAllBytes(), UTF_8);

        assertThat(tokens).as(said).isEqualTo(listed.isTrusted ? List.of("Bearer secret") : List.of());
        assertThat(bash.waitFor() == 0).as(said).isEqualTo(listed.isTrusted);
    }

    private static void list(Listed listed, Path certificate, Path file) throws Exception {
        Revocations none = new Revocations(Set.of(), Map.of());
        Instant later = Instant.now().plusSeconds(60);
        switch (listed) {
            case NOTHING -> {}
            case ANOTHER_NODE -> Documents.write(file, none.withAllOf("us-agent-1", later));
            case ITS_EARLIER_CERTIFICATES ->
                Documents.write(
                        file,
                        new Revocations(Set.of(), none.with(certificate, later).validFromBefore()));
            case ITS_HASH -> Documents.write(file, none.with(certificate, Instant.EPOCH));
            case ITS_NAME -> Documents.write(file, none.withAllOf(NODE, later));
            case GARBAGE -> Files.writeString(file, "{}");
        }
    }

    private int serve(Authority.Identity node) {
        HttpServerOptions options = new HttpServerOptions()
                .setSsl(true)
                .setKeyCertOptions(new PemKeyCertOptions()
                        .setCertValue(Buffer.buffer(node.certificate()))
                        .setKeyValue(Buffer.buffer(node.key())));
        return loops.vertx()
                .createHttpServer(options)
                .requestHandler(request -> {
                    tokens.add(request.getHeader("Authorization"));
                    request.response().end("{}");
                })
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
    }
}
