package dev.tollgate.admission.waiting;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.Outbox;
import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Verdict;
import dev.tollgate.pricing.LearnedPricing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RunningQueriesTest implements Outbox {
    private static final List<Site> SITES = IntStream.range(0, 4)
            .mapToObj(site -> new Site("s" + site, "r", 10_000, 100))
            .toList();

    private final Ledger ledger =
            new Ledger(Snapshot.founding(ClusterConfig.found(new Topology(SITES, List.of())), 0), new MemoryHistory());

    private LeaderContext open(long epoch) {
        return LeaderContext.open(ledger.apply(Batch.opening(epoch, 0)), "leader", LearnedPricing.policy(), this, 0);
    }

    private static Query query(int number) {
        return Query.of("q" + number, 10, List.of(Input.of(List.of("s0"), 0, 1)));
    }

    @Test
    void sumsAreRightHoweverSeldomTheyAreAskedFor() {
        LeaderContext context = open(1);
        RunningQueries running = new RunningQueries(context);
        Map<String, Claims> live = new HashMap<>();
        Random random = new Random(1);
        for (int step = 0; step < 20_000; step++) {
            Query query = query(random.nextInt(300));
            if (live.remove(query.id()) != null) {
                assertThat(running.remove(query.id())).isEqualTo(query.tenant());
            } else {
                Claims claims = Claims.of(random.nextInt(2), 1 + step).plus(Claims.of(2 + random.nextInt(2), 7));
                live.put(query.id(), claims);
                running.add(new Attempt(query, 1, 0, 0, false), claims);
            }
            int resource = random.nextInt(SITES.size());
            if (random.nextInt(1 << (3 * resource)) == 0) {
                long held = live.values().stream()
                        .mapToLong(claims -> claims.amountOf(resource))
                        .sum();
                assertThat(running.heldBy(query.tenant(), resource)).isEqualTo(held);
                assertThat(running.plannedToEndBetween(context.states().get(resource), 0, Long.MAX_VALUE))
                        .isEqualTo(held);
            }
        }
    }

    @Test
    void aNewLeaderTakesUpManyQueriesInStepsAndSkipsThoseThatEndMeanwhile() {
        LeaderContext first = open(1);
        Planner planner = first.pricing().newPlanner();
        int count = RunningQueries.INHERITED_AT_ONCE + 100;
        List<Entry> admissions = new ArrayList<>();
        List<Entry> completions = new ArrayList<>();
        for (int number = 0; number < count; number++) {
            Verdict.Place place = (Verdict.Place) planner.plan(query(number), 1, first.states());
            admissions.add(new Entry.Admit(query(number), place.admission()));
            if (number % 2 == 0) {
                completions.add(new Entry.Complete("q" + number, null, null));
            }
        }
        ledger.apply(new Batch(1, 1, 0, admissions));

        LeaderContext second = open(2);
        RunningQueries running = new RunningQueries(second);
        assertThat(running.heldBy("default", 0)).isEqualTo(1000L * RunningQueries.INHERITED_AT_ONCE);

        second.leases().removeReleased(ledger.apply(new Batch(2, 1, 0, completions)));
        IntStream.range(0, count / 2).forEach(half -> running.remove("q" + 2 * half));
        long beforeTheRest = running.heldBy("default", 0);
        running.inheritSome(tenant -> {});
        assertThat(running.heldBy("default", 0)).isEqualTo(beforeTheRest).isLessThan(1000L * count / 2);

        second.time().moveTo(second.time().now() + RunningQueries.BACKLOG_LASTS);
        running.inheritSome(tenant -> {});
        assertThat(running.heldBy("default", 0)).isEqualTo(1000L * count / 2);
    }

    @Override
    public void propose(Batch batch) {}

    @Override
    public void sendToCell(int cell, Message.Gossip gossip) {}

    @Override
    public void sendToSite(String site, Message.Probe probe) {}
}
