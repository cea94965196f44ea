package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.cli.TrinoCalls.Result;
import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.Event;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Who is admitted, and so billed. The real server at fra asks for a password over HTTPS, and takes any name over plain HTTP.
 * The one at iad has no authentication. Only the profile {@code trino} runs it.
 */
@Timeout(300)
class TrinoSignInTrial {
    private static final String USER = "X-Trino-User";
    private static final String TRANSACTION = "X-Trino-Transaction-Id";
    private static final String CREDENTIALS = "Authorization";

    /** As from a load balancer that ends TLS before the gateway. */
    private static final String CAME_BY = "X-Forwarded-Proto";

    private static final String ONLY_AT_FRA = "SELECT count(*) FROM tpch.sf300.nation";
    private static final String CHEAPEST_AT_FRA = "SELECT count(*) FROM tpch.tiny.nation";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path folder;

    private static TrinoRig rig;
    private static TrinoCalls trino;
    private static BlockingClient tollgate;

    @BeforeAll
    static void start() throws Exception {
        rig = new TrinoRig(folder);
        rig.moreTables = "  - {name: tpch.sf300.*, sites: [fra], gb: 1, allowed_sites: [fra]}\n";
        rig.configOfFra = config -> config.replace(",INSECURE", "");
        rig.configOfGateway =
                config -> config.replace("serverConfig:", "serverConfig:\n  http-server.process-forwarded: true");
        rig.start();
        trino = new TrinoCalls(rig);
        List<URI> urls = rig.cluster.nodes().serving().stream()
                .map(node -> URI.create(node.url()))
                .toList();
        tollgate = TollgateClient.connect(ClientOptions.of(urls)).blocking();
        trino.backend("add", rig.backend("fra"));
        trino.backend("add", rig.backend("iad"));
        Poll.Condition bothRun = () -> asAnn(ONLY_AT_FRA).error().isEmpty()
                && trino.run("TABLE tpch.sf1.region").error().isEmpty();
        assertThat(Poll.until(Duration.ofSeconds(90), bothRun))
                .as(rig.router.output())
                .isTrue();
    }

    @AfterAll
    static void stop() throws Exception {
        rig.close();
        if (tollgate != null) {
            tollgate.close();
        }
    }

    @Test
    void aPostGoesOnlyToAClusterThatTakesItsCredentials() throws Exception {
        assertThat(trino.run(CHEAPEST_AT_FRA, USER, "bob", CAME_BY, "https"))
                .isEqualTo(new Result("iad", "[[25]]", ""));
        assertThat(asAnn("SELECT count(*) FROM tpch.sf100.nation")).isEqualTo(new Result("fra", "[[25]]", ""));
    }

    @Test
    void aPostWithNoPasswordGetsTrinosChallengeAndNoAdmission() throws Exception {
        assertThat(trino.run(ONLY_AT_FRA, USER, "carl", CAME_BY, "https").error())
                .startsWith("HTTP 401");
        assertNeverAdmitted("carl");
    }

    @Test
    void aPostThatOnlyThePlainPortWouldTakeDoesNotRunAndItsAnalystReadsWhy() throws Exception {
        for (String sql : List.of(ONLY_AT_FRA, "START TRANSACTION")) {
            assertThat(trino.run(sql, USER, "dora", TRANSACTION, "NONE").error())
                    .contains("sign_in_with_a_password_or_token_over_https");
        }
        assertNeverAdmitted("dora");
    }

    @Test
    void aTransactionOutlivesAPostThatIsTurnedAway() throws Exception {
        JsonNode page =
                trino.submit("START TRANSACTION", TRANSACTION, "NONE", CAME_BY, "https", CREDENTIALS, annsPassword());
        String id = trino.startedTransaction(trino.untilEnd(page));

        assertThat(trino.run(ONLY_AT_FRA, TRANSACTION, id).error()).contains("sign_in_with_a_password");
        assertThat(trino.run("COMMIT", TRANSACTION, id, CAME_BY, "https", CREDENTIALS, annsPassword())
                        .error())
                .isEmpty();
    }

    @Test
    void aKerberosTicketIsRefusedWithTheRemedy() throws Exception {
        assertThat(trino.run(ONLY_AT_FRA, USER, "emil", CAME_BY, "https", CREDENTIALS, "Negotiate YQ==")
                        .error())
                .contains("HTTP 400", "Kerberos", "Sign in with a password or a token");
        assertNeverAdmitted("emil");
    }

    @Test
    void aPasswordDoesNotGetAnotherUserAdmitted() throws Exception {
        assertThat(trino.run(ONLY_AT_FRA, USER, "fay", CAME_BY, "https", CREDENTIALS, annsPassword())
                        .error())
                .contains("Access Denied");
        assertNeverAdmitted("fay");
    }

    private static Result asAnn(String sql) throws IOException, InterruptedException {
        return trino.run(sql, CAME_BY, "https", CREDENTIALS, annsPassword());
    }

    private static String annsPassword() {
        return "Basic " + Base64.getEncoder().encodeToString("ann:secret".getBytes(StandardCharsets.UTF_8));
    }

    private static void assertNeverAdmitted(String user) {
        assertThat(tollgate.events("all", 0))
                .noneMatch(event -> event instanceof Event.Admit admit
                        && admit.query().tenant().equals(user));
    }
}
