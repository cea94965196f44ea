package dev.tollgate.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeadlineRulesTest {
    private static final Estate WITH_A_DEFAULT = Estate.of(new Topology(
            List.of(new Site("a", "r", 1, 100)),
            List.of(),
            List.of(TenantLimit.named("default").defaultDeadline(2.0).build())));
    private static final Query PLAIN = Query.of("q", 60, List.of(Input.of(List.of("a"), 1, 1)));

    @Test
    void aFloorUnderOneIsAFaultForAQueryThatCannotSlow() {
        Query timed = PLAIN.withFinishWithinS(120.0);
        assertThat(faults(timed, 0.5)).isEmpty();
        assertThat(faults(timed.withCanSlow(false), 1)).isEmpty();
        assertThat(faults(timed.withCanSlow(false), 0.5)).containsExactly("it has a floor under 1, but cannot slow");
    }

    @Test
    void aTenantsDefaultDeadlineIsAFaultForAQueryThatDidNotConsent() {
        assertThat(faults(PLAIN.withCanSlow(true), 0.5)).isEmpty();
        assertThat(faults(PLAIN, 0.5)).containsExactly("its deadline is neither the query's nor its tenant's default");
    }

    @Test
    void preemptibleWorkMustSaySoAndReserveNothing() {
        Query query = PLAIN.withPreemptible(true).withCanSlow(false);

        assertThat(preemptibleFaults(query, 0, false)).isEmpty();
        assertThat(preemptibleFaults(query, 0.5, false)).containsExactly("it is preemptible, but has a reservation");
        assertThat(preemptibleFaults(query, 0, true)).containsExactly("it misstates whether the query can slow");
        assertThat(preemptibleFaults(PLAIN, 0, false))
                .containsExactly("it is preemptible, though neither the query nor its tenant is");
        assertThat(faults(query, 1)).contains("it leaves out that the query is preemptible");
    }

    private static List<String> preemptibleFaults(Query query, double floor, boolean canSlow) {
        Placement placement = new Placement(
                List.of(),
                new Placement.Reserved(Map.of(), Map.of()),
                0,
                floor,
                null,
                new Placement.Preemptible(1, canSlow));
        return DeadlineRules.faults(List.of(WITH_A_DEFAULT), query, placement);
    }

    private static List<String> faults(Query query, double floor) {
        Placement placement = new Placement(
                List.of(), new Placement.Reserved(Map.of(), Map.of()), 0, floor, new Placement.Deadline(120, 1, 60));
        return DeadlineRules.faults(List.of(WITH_A_DEFAULT), query, placement);
    }
}
