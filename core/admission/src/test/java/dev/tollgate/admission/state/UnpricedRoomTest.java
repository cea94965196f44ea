package dev.tollgate.admission.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Guarantees;
import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnpricedRoomTest {
    private static final double WORST_RANK = 1e9;

    @Test
    void aLoanFollowsWhatIsBookedOfTheGuaranteesAndWhatAPlanSupposes() {
        ResourceStates states = statesOf(List.of(
                TenantLimit.named("dept").build(),
                TenantLimit.named("mine")
                        .parent("dept")
                        .guaranteedCores(Map.of("a", 2000.0))
                        .build(),
                TenantLimit.named("sibling")
                        .parent("dept")
                        .guaranteedCores(Map.of("a", 3000.0))
                        .build()));
        run(states, "hog", "hog", 10_000);
        assertThat(freeFor("mine", states)).isEqualTo(5_000_000);

        states.named(Guarantees.ownPool("a", "sibling")).addBooked(1_000_000, 0);
        assertThat(freeFor("mine", states)).isEqualTo(4_000_000);
        run(states, "q", "sibling", 500);
        assertThat(freeFor("mine", states)).isEqualTo(3_500_000);

        Claims own = Claims.of(states.named(Guarantees.ownPool("a", "mine")).index, 1_500_000);
        assertThat(freeFor("mine", states.with(own))).isEqualTo(2_000_000);
        states.spareDemand().remove("q");
        assertThat(freeFor("mine", states)).isEqualTo(4_000_000);
    }

    /** Dividing among all tenants makes megabytes of garbage, so that is what is counted. */
    @Test
    void aPlanDoesNotDivideAmongAllTenants() {
        ResourceStates states = statesOf(IntStream.range(0, 5000)
                .mapToObj(at -> TenantLimit.named("t" + at)
                        .weight(1.0 + at % 3)
                        .guaranteedCores(Map.of("a", 1.0))
                        .build())
                .toList());
        IntStream.range(0, 5000).forEach(at -> run(states, "q" + at, "t" + at, 4));
        assertThat(freeFor("newcomer", states)).isPositive();

        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        for (int at = 0; at < 100; at++) {
            run(states, "more" + at, "t" + at, 4);
            states.named(Guarantees.ownPool("a", "t" + at)).addBooked(500, 0);
            assertThat(freeFor("newcomer", states)).isPositive();
        }
        assertThat((threads.getCurrentThreadAllocatedBytes() - before) / 100).isLessThan(50_000);
    }

    private static ResourceStates statesOf(List<TenantLimit> tenants) {
        ClusterConfig config =
                ClusterConfig.found(new Topology(List.of(new Site("a", "r", 1, 10_000)), List.of(), tenants));
        Ledger ledger = new Ledger(Snapshot.founding(config, 0), new MemoryHistory());
        return new ResourceStates(ledger.apply(Batch.opening(1, 0)).books());
    }

    private static long freeFor(String tenant, Room room) {
        return UnpricedRoom.atRank(room, room, query("new", tenant, 1), WORST_RANK)
                .free(room.named("a").index);
    }

    private static void run(ResourceStates states, String id, String tenant, int cores) {
        Placement onSpare = new Placement(
                List.of(new Placement.Part(0, 1, "a", List.of("a"), List.of())),
                new Placement.Reserved(Map.of(), Map.of()),
                0,
                0,
                null,
                new Placement.Preemptible(1, true));
        states.spareDemand().add(query(id, tenant, cores), onSpare, states.estate());
    }

    private static Query query(String id, String tenant, int cores) {
        return Query.of(id, 100, List.of(new Input("", List.of("a"), 0, cores, 0, false, null, null)))
                .withTenant(tenant);
    }
}
