package dev.tollgate.trino;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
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
    @CsvSource({"Query, again=true", "StartTransaction, again.in.transaction=true"})
    void aBadPasswordIsNeverAdmittedAndItsPostCannotRun(String type, String property) {
        bench.admit();
        Router.Route route = post(type);

        assertThat(bench.leases.asked).hasSize(1);
        assertThat(route.errors()).isEmpty();
        assertThat(route.externalHeaders().get(Router.SESSION)).endsWith(property);
    }

    @Test
    void credentialsThatOnlyALaterClusterTakesAreAdmitted() {
        bench.iad.badCredentials.clear();
        post("Query");
        assertThat(bench.leases.asked).hasSize(1);
    }

    @Test
    void credentialsThatNoClusterHasCheckedAreNotAdmitted() {
        bench.fra.answer = CompletableFuture.failedFuture(new IllegalStateException("It is overloaded."));
        assertThat(post("Query").errors()).singleElement().asString().contains("did not check your credentials");
        assertThat(bench.leases.asked).isEmpty();
    }

    @Test
    void aGatewayThatKeepsCredentialsBackStillHasItsStatementsAdmitted() {
        bench.gatewayPassesCredentials = false;
        bench.fra.badCredentials.add(null);
        bench.iad.badCredentials.add(null);
        assertThat(LeaseIds.isOwn(bench.admit())).isTrue();
    }

    @Test
    void aUserWhomTrinoLetsInOnlyThroughTheGatewayIsAdmittedFromThenOn() {
        Map<String, String> sent = post("Query").externalHeaders();
        ObjectNode event = Bench.MAPPER.createObjectNode().put("endTime", "now");
        event.putObject("context")
                .put("traceToken", sent.get(Router.TRACE_TOKEN))
                .put("user", "ann");
        event.putObject("failureInfo").put("failureMessage", "Unknown: " + sent.get(Router.SESSION));
        bench.router.event(event);

        post("Query");
        assertThat(bench.leases.asked).hasSize(1);
    }

    @Test
    void aFloodThatOutrunsTrinosChecksDoesNotHoldUpAnotherAddress() {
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
        CompletableFuture<Router.Route> real = bench.post(Bench.request("Query", ""), Map.of());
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
