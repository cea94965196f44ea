package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Pricing;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A crowd in which a query's bulk is its cores, and those of 5 cores are marginal while the burst flows. */
class GatheringTest {
    private static final double MARGINAL = 5;

    private boolean flowing = true;
    private final LeaderContext term = open();
    private final Intake intake = new Intake(term);

    @Test
    void onlyTheMarginalWaitForTheEndOfTheBurst() {
        arrive(9, MARGINAL, 2, 1);
        assertThat(runFor(100)).extracting(attempt -> attempt.query.cores()).containsExactly(1.0, 2.0, 9.0);
        assertThat(runFor(300)).isEmpty();
        flowing = false;
        assertThat(runFor(60)).hasSize(1);
    }

    @Test
    void aStayEndsInTimeForAProbeAndIsNoOverload() {
        arrive(1, 1, MARGINAL, MARGINAL, 1, 1, 1);
        assertThat(runFor(790)).hasSize(5);
        term.time().moveTo(850 * Timeline.MILLISECOND);
        assertThat(intake.next())
                .isNotNull()
                .satisfies(attempt -> assertThat(attempt.deadline - term.time().now())
                        .isBetween(term.patience().limit(), Timeline.SECOND));
        assertThat(intake.overloaded()).isFalse();
    }

    @Test
    void mostGoAtOnceEvenIfAllAreMarginal() {
        for (int i = 0; i < 1000; i++) {
            arrive(MARGINAL);
        }
        assertThat(runFor(100)).hasSizeBetween(700, 701);
    }

    private void arrive(double... sizes) {
        for (double cores : sizes) {
            Query query = Query.of("q", 10, List.of(Input.of(List.of("a"), 1, cores)));
            intake.arrived(new Attempt(query, 1, term.time().now()));
        }
    }

    private List<Attempt> runFor(long millis) {
        List<Attempt> due = new ArrayList<>();
        for (int i = 0; i < millis; i++) {
            term.time().moveTo(term.time().now() + Timeline.MILLISECOND);
            for (Attempt attempt = intake.next(); attempt != null; attempt = intake.next()) {
                due.add(attempt);
            }
        }
        return due;
    }

    private LeaderContext open() {
        Topology topology = new Topology(List.of(new Site("a", "eu", 1, 10)), List.of());
        Ledger ledger = new Ledger(Snapshot.founding(ClusterConfig.found(topology), 0), new MemoryHistory());
        Pricing pricing = stub(Pricing.class, (method, arguments) -> switch (method) {
            case "isCrowded" -> true;
            case "bulk" -> cores(arguments[0]);
            case "isMarginal" -> flowing && cores(arguments[0]) == MARGINAL;
            default -> null;
        });
        Outbox outbox = stub(Outbox.class, (method, arguments) -> null);
        return LeaderContext.open(ledger.apply(Batch.opening(1, 0)), "leader", (estate, cell) -> pricing, outbox, 0);
    }

    private static double cores(Object offer) {
        return ((Pricing.Offer) offer).query().cores();
    }

    private static <T> T stub(Class<T> type, BiFunction<String, Object[], @Nullable Object> answers) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (proxy, method, arguments) -> answers.apply(method.getName(), arguments)));
    }
}
