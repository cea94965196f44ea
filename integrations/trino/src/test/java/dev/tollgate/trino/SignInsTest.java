package dev.tollgate.trino;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.testing.KnownBug;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SignInsTest {
    private final Bench bench = new Bench();

    @ParameterizedTest
    @CsvSource({"Query, X-Trino-Session", "StartTransaction, X-Trino-Resource-Estimate"})
    void aBadPasswordIsNeverAdmittedAndItsPostCannotRun(String type, String header) {
        bench.admit();
        Router.Route route = post(type);

        assertThat(bench.leases.asked).hasSize(1);
        assertThat(route.errors()).isEmpty();
        assertThat(route.externalHeaders().get(header)).startsWith("tollgate_needs_you_to_sign_in");
    }

    @Test
    void aPostIsAdmittedOnlyAtClustersThatTookItsCredentials() {
        bench.iad.badCredentials.clear();
        assertThat(post("Query").routingGroup()).endsWith("iad");
        assertThat(bench.leases.asked.get(0).computeSites()).containsExactly("iad");
    }

    @Test
    void aClusterThatCannotBeAskedGetsNothingAndTheOthersGoOn() {
        bench.fra.directory = () -> CompletableFuture.failedFuture(new AnalystProbes.CannotTry("Use https."));
        assertThat(bench.route(Bench.request("Query", "", "hive.sales.orders")).routingGroup())
                .endsWith("iad");
        assertThat(bench.route(Bench.request("Query", "", "hive.sales.pay")).errors())
                .singleElement()
                .asString()
                .endsWith("The cluster at fra did not check your credentials. Use https.");
        assertThat(bench.leases.asked).hasSize(1);
    }

    @Test
    void credentialsThatNoClusterHasCheckedAreNotAdmitted() {
        bench.fra.answer = CompletableFuture.failedFuture(new IllegalStateException("It is overloaded."));
        assertThat(post("Query").errors()).singleElement().asString().contains("did not check your credentials");
        assertThat(bench.leases.asked).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, Negotiate ticket, Sign in with a password or a token", "false, , copy urlPath and excludeHeaders"
    })
    void credentialsThatCannotBeTriedAreRefusedUnlessAClusterNeedsNone(boolean passed, String given, String remedy) {
        bench.gatewayPassesCredentials = passed;
        Map<String, String> headers = given == null ? Map.of() : Map.of("Authorization", given);
        bench.fra.requireSignIn();
        bench.iad.requireSignIn();
        assertThat(bench.post(Bench.request("Query", ""), headers).join().errors())
                .singleElement()
                .asString()
                .contains(remedy);
        assertThat(bench.leases.asked).isEmpty();

        bench.iad.badCredentials.clear();
        assertThat(bench.post(Bench.request("Query", ""), headers).join().routingGroup())
                .endsWith("iad");
        assertThat(bench.leases.asked).hasSize(1);
    }

    @Test
    void aUserWhomTrinoOnceLetInThroughTheGatewayIsStillNotAdmittedOnHerWord() {
        Map<String, String> sent = post("Query").externalHeaders();
        ObjectNode event = Bench.MAPPER.createObjectNode().put("endTime", "now");
        event.putObject("context")
                .put("traceToken", sent.get(Router.TRACE_TOKEN))
                .put("user", "ann");
        event.putObject("failureInfo").put("failureMessage", "Unknown: " + sent.get(Router.SESSION));
        bench.router.event(event);

        post("Query");
        assertThat(bench.leases.asked).isEmpty();
    }

    @Test
    void aFloodThatOutrunsTrinosChecksDoesNotHoldUpAnotherAddress() {
        assertAFloodHoldsUpNobodyFrom("here");
    }

    @Test
    @KnownBug("NEW3260")
    void aFloodThatOutrunsTrinosChecksDoesNotHoldUpItsOwnAddress() {
        assertAFloodHoldsUpNobodyFrom("elsewhere");
    }

    private void assertAFloodHoldsUpNobodyFrom(String address) {
        Queue<CompletableFuture<Boolean>> checks = new ArrayDeque<>();
        bench.fra.directory = () -> {
            CompletableFuture<Boolean> check = new CompletableFuture<>();
            checks.add(check);
            return check;
        };
        for (int each = 0; each < 900; each++) {
            ObjectNode bad = Bench.request("Query", "").put("remoteAddr", "elsewhere");
            bad.withObject("/trinoRequestUser").put("user", "user" + each);
            var unused = bench.post(bad, Bench.WRONG_PASSWORD);
        }
        CompletableFuture<Router.Route> real =
                bench.post(Bench.request("Query", "").put("remoteAddr", address), Map.of());
        for (int each = 0; each < 30; each++) {
            checks.remove().complete(true);
        }

        assertThat(real).isDone();
        assertThat(bench.leases.asked).hasSize(1);
    }

    private Router.Route post(String type) {
        return bench.post(Bench.request(type, "", "hive.sales.orders"), Bench.WRONG_PASSWORD)
                .getNow(null);
    }
}
