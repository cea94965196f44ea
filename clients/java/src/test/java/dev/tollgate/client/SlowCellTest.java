package dev.tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.GroupRenewal;
import io.vertx.core.Future;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cell that commits everything, but only after seconds. Its nodes give a request up a second after its timeout. */
class SlowCellTest extends ClientRig {
    private static final int LEASE_S = 10;

    @ParameterizedTest
    @CsvSource({"1, 1500", "1, 2500", "1, 4500", "5, 2500", "5, 4500", "100, 1500", "100, 2500", "100, 4500"})
    void leasesLastWhileACommitTakesUnderHalfTheirLength(int leases, long commitMs) {
        List<Reservation> held = reserve(leases);
        slowDown(first, commitMs);
        slowDown(second, commitMs);
        loop.pass(120_000);
        assertThat(held).allMatch(one -> one.mayRun() && !one.lost().isDone());
    }

    @Test
    void aLateGrantCountsFromItsOwnTryAndNotFromTheRetry() {
        Reservation held = reserve(1).get(0);
        first.script = (op, id) -> first.after(4500, FakeNode.held(id, LEASE_S));
        second.script = (op, id) -> FakeNode.never();
        loop.pass(7950);
        assertThat(second.ops()).contains("renew");
        assertThat(held.remaining()).isBetween(Duration.ofMillis(5000), Duration.ofMillis(5500));
    }

    @Test
    void onlyOneTryAtATimeStaysOpenForLong() {
        reserve(1);
        slowDown(first, 60_000);
        slowDown(second, 60_000);
        loop.pass(10_000);
        assertThat(first.paths)
                .filteredOn(path -> path.endsWith("renew?timeout_s=10"))
                .hasSize(1);
        assertThat(second.paths)
                .filteredOn(path -> path.contains("renew"))
                .isNotEmpty()
                .allMatch(path -> path.endsWith("timeout_s=2"));
    }

    private List<Reservation> reserve(int count) {
        first.script = (op, id) -> FakeNode.held(id, LEASE_S);
        TollgateClient client = client();
        return IntStream.range(0, count)
                .mapToObj(number -> client.reserve(query("q" + number + "@a").withLeaseS(LEASE_S)))
                .toList()
                .stream()
                .map(loop::await)
                .toList();
    }

    private static void slowDown(FakeNode node, long commitMs) {
        node.health = () -> node.after(Math.min(commitMs, 1800), FakeNode.problem(commitMs < 1800 ? 200 : 503, 0));
        node.script = (op, id) -> afterCommit(node, commitMs, FakeNode.held(id, LEASE_S));
        node.groups = (name, round) -> afterCommit(
                node,
                commitMs,
                Future.succeededFuture(new FakeNode.Answer(
                        200, new GroupRenewal(name, round.round(), LEASE_S, List.of(), Map.of()), 0)));
    }

    private static Future<FakeNode.Answer> afterCommit(FakeNode node, long commitMs, Future<FakeNode.Answer> answer) {
        String path = node.paths.get(node.paths.size() - 1);
        long giveUpMs = 1000 * (Long.parseLong(path.replaceFirst(".*timeout_s=", "")) + 1);
        return commitMs < giveUpMs ? node.after(commitMs, answer) : node.after(giveUpMs, FakeNode.problem(503, 0));
    }
}
