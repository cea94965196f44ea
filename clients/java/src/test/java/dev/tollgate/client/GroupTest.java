package dev.tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Exchange;
import dev.tollgate.model.GroupRenewal;
import dev.tollgate.model.GroupRound;
import dev.tollgate.model.Lease;
import io.vertx.core.Future;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GroupTest extends ClientRig {
    private record Sent(String name, GroupRound round) {}

    private final List<Sent> rounds = new ArrayList<>();
    private final List<String> notRenewed = new ArrayList<>();
    private final Map<String, List<String>> down = new HashMap<>();
    private final TollgateClient client = client(options -> options.withPatience(Duration.ofSeconds(3)));
    private int status = 200;

    @BeforeEach
    void serveGroups() {
        first.groups = second.groups = (name, round) -> {
            rounds.add(new Sent(name, round));
            return status != 200
                    ? FakeNode.problem(status, 0)
                    : Future.succeededFuture(new FakeNode.Answer(
                            200, new GroupRenewal(name, round.round(), 30, notRenewed, Map.copyOf(down)), 0));
        };
    }

    @Test
    void manyLeasesTakeOneRequestForEachThirdOfTheirLength() {
        List<Reservation> held = reserve(100);
        loop.pass(95_000);
        assertThat(held).allMatch(Reservation::mayRun);
        assertThat(first.ops()).doesNotContain("renew");
        assertThat(rounds).hasSizeBetween(9, 10);
        assertThat(rounds.stream().flatMap(sent -> sent.round.add().stream())).hasSize(100);
    }

    @Test
    void aFullGroupIsJoinedByAnother() {
        List<Reservation> held = reserve(GroupRound.MAX_MEMBERS + 1);
        loop.pass(45_000);
        assertThat(held).allMatch(Reservation::mayRun);
        assertThat(rounds.stream().map(Sent::name).distinct()).hasSize(2).allMatch(name -> name.endsWith("@a"));
    }

    @Test
    void whatIsAbandonedOrFailsToCompleteIsDroppedAndRecorded() {
        List<Reservation> held = reserve(10);
        loop.pass(15_000);
        first.script = second.script = (op, id) -> FakeNode.problem(503, 0);
        held.get(0).abandon();
        var unused = held.get(1).complete(null);
        loop.pass(10_000);
        assertThat(rounds.get(rounds.size() - 1).round.drop()).containsExactly("q0@a", "q1@a");
        assertThat(recorded.stream().filter(exchange -> exchange.op() == Exchange.Op.RENEW))
                .allMatch(exchange -> exchange.record().lease().remainingS() == 30)
                .extracting(Exchange::id)
                .containsExactly("q0@a", "q1@a");
    }

    @Test
    void aLeaseThatIsNotRenewedIsAskedAboutByItself() {
        List<Reservation> held = reserve(10);
        loop.pass(15_000);
        notRenewed.addAll(List.of("q0@a", "q1@a"));
        first.script = (op, id) -> id.equals("q0@a")
                ? FakeNode.record(409, id, new Lease(Lease.State.CANCELLED, 0))
                : FakeNode.held(id, 30);
        loop.pass(6000);
        assertThat(held.get(0).lost()).isCompletedWithValueMatching(why -> why.contains("cancelled"));
        notRenewed.clear();
        loop.pass(60_000);
        assertThat(held.subList(1, 10)).allMatch(Reservation::mayRun);
        assertThat(first.ops()).filteredOn("renew"::equals).hasSize(2);
    }

    @Test
    void aLeaseThatIsNotRenewedIsPromisedNothing() {
        List<Reservation> held = reserve(10);
        notRenewed.add("q0@a");
        first.script = second.script = (op, id) -> FakeNode.never();
        loop.pass(30_100);
        assertThat(held.get(0).lost()).isCompletedWithValue(Reservation.TOO_LATE);
        assertThat(held.subList(1, 10)).allMatch(Reservation::mayRun);
    }

    @Test
    void aRoundWithNoAnswerIsRepeatedUnchangedUntilThePromisesEnd() {
        List<Reservation> held = reserve(10);
        loop.pass(15_000);
        status = 503;
        rounds.clear();
        loop.pass(10_000);
        held.get(0).abandon();
        loop.pass(14_500);
        assertThat(held.subList(1, 10)).allMatch(Reservation::mayRun);
        loop.pass(1000);
        assertThat(held.subList(1, 10)).allMatch(one -> one.lost().isDone());
        assertThat(rounds.stream().distinct()).hasSize(1);
        rounds.clear();
        loop.pass(10_000);
        assertThat(rounds).isEmpty();
    }

    @Test
    void aGroupThatTheClusterDoesNotKnowIsStatedAgainUnderANewName() {
        List<Reservation> held = reserve(10);
        loop.pass(15_000);
        String old = rounds.get(0).name;
        var serve = first.groups;
        first.groups = (name, round) -> name.equals(old) ? FakeNode.problem(409, 0) : serve.apply(name, round);
        rounds.clear();
        loop.pass(40_000);
        assertThat(rounds.get(0).round.round()).isEqualTo(1);
        assertThat(rounds.get(0).round.add()).hasSize(10);
        assertThat(held).allMatch(Reservation::mayRun);
    }

    @Test
    void aClusterWithNoGroupsGetsSingleRenewalsUntilItHasThem() {
        status = 404;
        List<Reservation> held = reserve(10);
        loop.pass(35_000);
        assertThat(rounds).hasSize(1);
        assertThat(first.ops()).filteredOn("renew"::equals).hasSize(30);
        status = 200;
        loop.pass(20_000);
        first.asked.clear();
        loop.pass(60_000);
        assertThat(first.ops()).isEmpty();
        assertThat(held).allMatch(Reservation::mayRun);
    }

    @Test
    void aMemberHearsWhatIsDownAndWhatIsUpAgain() {
        List<List<String>> heard = new ArrayList<>();
        reserve(10).get(3).onDown(heard::add);
        down.put("q3@a", List.of("b"));
        loop.pass(25_000);
        down.clear();
        loop.pass(10_000);
        assertThat(heard).containsExactly(List.of("b"), List.of());
    }

    @Test
    void anAnswerThatComesAfterASuspendRevivesNothing() {
        var serve = first.groups;
        first.groups = (name, round) -> first.after(200, serve.apply(name, round));
        List<Reservation> held = reserve(10);
        while (rounds.isEmpty()) {
            loop.pass(10);
        }
        loop.suspend(25_000);
        loop.pass(1000);
        assertThat(held)
                .noneMatch(Reservation::mayRun)
                .allMatch(one -> one.lost().isDone());
    }

    private List<Reservation> reserve(int count) {
        var asked = IntStream.range(0, count)
                .mapToObj(n -> client.reserve(query("q" + n + "@a")))
                .toList();
        return asked.stream().map(loop::await).toList();
    }
}
