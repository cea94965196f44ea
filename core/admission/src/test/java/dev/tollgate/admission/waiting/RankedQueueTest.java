package dev.tollgate.admission.waiting;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.Outbox;
import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Topology;
import dev.tollgate.model.Weight;
import dev.tollgate.pricing.LearnedPricing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RankedQueueTest implements Outbox, RankedQueue.Ranking {
    private static final ClusterConfig ONE_SITE =
            ClusterConfig.found(new Topology(List.of(new Site("a", "r", 1, 100)), List.of()));

    private final LeaderContext context = LeaderContext.open(
            new Ledger(Snapshot.founding(ONE_SITE, 0), new MemoryHistory()).apply(Batch.opening(1, 0)),
            "leader",
            LearnedPricing.policy(),
            this,
            0);
    private final RunningQueries running = new RunningQueries(context);
    private final TenantTurns turns = new TenantTurns(running, context.time(), TenantTree.EMPTY);
    private final RankedQueue queue = new RankedQueue(this);
    private long ranksComputed;

    @ParameterizedTest
    @CsvSource({"1, 3000, 70", "3, 3000, 70", "40, 3000, 70", "17, 10000, 300", "200, 10000, 300"})
    void theFirstIsTheOneThatAScanWouldFind(int tenants, int steps, int crowding) {
        Random random = new Random(tenants);
        List<Attempt> waiting = new ArrayList<>();
        List<Attempt> admitted = new ArrayList<>();
        for (int step = 0; step < steps; step++) {
            if (waiting.isEmpty() || random.nextInt(100 + waiting.size()) < crowding) {
                waiting.add(join(step, random.nextInt(tenants), random));
            } else if (admitted.isEmpty() || random.nextBoolean()) {
                admitted.add(admit(waiting.remove(random.nextInt(waiting.size()))));
            } else {
                turns.loadChanged(running.remove(
                        admitted.remove(random.nextInt(admitted.size())).query.id()));
            }

            assertThat(queue.first()).isSameAs(scan(waiting));
        }
    }

    @ParameterizedTest
    @CsvSource({"20, 1000", "20, 50000", "10000, 50000"})
    void anAdmissionRanksAFewTenantsHoweverManyWait(int tenants, int queries) {
        Random random = new Random(1);
        for (int n = 0; n < queries; n++) {
            join(n, n % tenants, random);
        }
        for (int n = 1; n <= queries; n++) {
            admit(queue.first());
            assertThat(ranksComputed).isLessThan(2L * tenants + 10L * n);
        }

        assertThat(queue.isEmpty()).isTrue();
    }

    @Test
    void anAdmissionRanksAFewOfManyNestedTenantsWithWeights() {
        List<TenantLimit> limits = IntStream.range(0, 1000)
                .mapToObj(n -> TenantLimit.named("t" + n)
                        .parent(n < 10 ? null : "t" + n / 10)
                        .weight(1.0 + n % 3)
                        .build())
                .toList();
        turns.takeUp(new TenantTree(new Topology(ONE_SITE.topology().sites(), List.of(), limits)));
        Random random = new Random(1);
        IntStream.range(0, 20_000).forEach(n -> join(n, n % 1000, random));
        IntStream.range(0, 20_000).forEach(n -> admit(queue.first()));

        assertThat(queue.isEmpty()).isTrue();
        assertThat(ranksComputed).isLessThan(5 * 20_000);
    }

    private Attempt scan(List<Attempt> waiting) {
        Set<String> seen = new HashSet<>();
        return waiting.stream()
                .sorted(Comparator.comparing(Rank::of))
                .filter(attempt -> seen.add(attempt.query.tenant()))
                .min(Comparator.comparing(turns::rankOf))
                .orElse(null);
    }

    private Attempt join(int ticket, int tenant, Random random) {
        Query query = Query.of("q" + ticket, 1, List.of(Input.of(List.of("a"), 0, 1 + random.nextInt(9))))
                .withTenant("t" + tenant);
        Attempt attempt = new Attempt(query, 1 + random.nextInt(3), 1 + random.nextInt(3), ticket, false);
        attempt.expectedS = 1 + random.nextInt(9);
        attempt.lastSetback = new Decision.Rejection(
                query.id(), Reasons.NO_CAPACITY, true, null, List.of(new Decision.Blocker("a", 1, 0)), "Full.");
        turns.join(attempt);
        queue.add(attempt);
        return attempt;
    }

    private Attempt admit(Attempt attempt) {
        queue.remove(attempt);
        running.add(attempt, Claims.of(0, 1));
        turns.hadTurn(attempt);
        turns.loadChanged(attempt.query.tenant());
        turns.leave(attempt);
        return attempt;
    }

    @Override
    public Rank rankAt(int depth, Attempt attempt) {
        ranksComputed++;
        return turns.rankAt(depth, attempt);
    }

    @Override
    public TenantTree tree() {
        return turns.tree();
    }

    @Override
    public Set<Runnable> listenersOf(Weight step) {
        return turns.listenersOf(step);
    }

    @Override
    public long age() {
        return turns.age();
    }

    @Override
    public void propose(Batch batch) {}

    @Override
    public void sendToCell(int cell, Message.Gossip gossip) {}

    @Override
    public void sendToSite(String site, Message.Probe probe) {}
}
