package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Policy;
import dev.tollgate.placement.Pricing;
import dev.tollgate.placement.Verdict;
import dev.tollgate.pricing.baselines.FixedPricing;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault in a plan or a price fails at most the query that caused it. */
class PlannerFaultTest {
    private static final Topology TOPOLOGY = new Topology(List.of(new Site("a", "r", 1000, 100)), List.of());

    /** A crowd is planned side by side, and a few one by one. */
    @ParameterizedTest
    @ValueSource(ints = {3, 100})
    void aQueryThatBreaksThePlannerIsRejectedAlone(int together) {
        OneCell cell = new OneCell(TOPOLOGY, FixedPricing.free(estate -> {
            Planner sound = FirstCopyPricing.POLICY.start(estate, 0).newPlanner();
            return (query, value, room) -> query.id().equals("q1") ? fail() : sound.plan(query, value, room);
        }));
        IntStream.range(0, together).forEach(i -> cell.submit(1, query("q" + i), 1));
        cell.runUntil(2);

        assertThat(cell.results.remove("q1").outcome()).isEqualTo(Reasons.INTERNAL_ERROR);
        assertThat(cell.results.values())
                .hasSize(together - 1)
                .allMatch(one -> one.outcome().equals("admit"));
        assertThat(cell.faults).hasSize(1);
    }

    @Test
    void pricesThatBreakEveryPlanAreReplacedAndNobodyIsRejected() {
        AtomicInteger started = new AtomicInteger();
        Policy poisoned = FixedPricing.free(estate -> (query, value, room) -> fail());
        OneCell cell = new OneCell(
                TOPOLOGY,
                (estate, own) ->
                        (started.getAndIncrement() == 0 ? poisoned : FirstCopyPricing.POLICY).start(estate, own));
        cell.submit(1, query("first"), 1);
        cell.submit(2, query("second"), 1);
        cell.runUntil(3);

        assertThat(cell.results.values()).extracting(OneCell.Result::outcome).containsExactly("admit", "admit");
        assertThat(cell.faults).hasSize(1);
    }

    @Test
    void pricesThatFailInEveryOtherCallStopNothing() {
        OneCell cell = new OneCell(TOPOLOGY, (estate, own) -> (Pricing) Proxy.newProxyInstance(
                Pricing.class.getClassLoader(),
                new Class<?>[] {Pricing.class},
                (proxy, method, arguments) -> method.getName().equals("newPlanner")
                        ? FirstCopyPricing.POLICY.start(estate, own).newPlanner()
                        : fail()));
        cell.submit(1, query("first"), 1);
        cell.submit(9, query("second"), 1);
        cell.runUntil(11);

        assertThat(cell.results.values()).extracting(OneCell.Result::outcome).containsExactly("admit", "admit");
        assertThat(cell.leader.peek().price()).containsExactly(0);
    }

    private static Verdict fail() {
        throw new ArithmeticException("planted");
    }

    private static Query query(String id) {
        return Query.of(id, 10, List.of(Input.of(List.of("a"), 1, 1)));
    }
}
