package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.LiveLeases;
import dev.tollgate.ledger.RunTime;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.Tab;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A new leader indexes only some of its predecessor's tabs before it decides. */
class InheritedTabsTest {
    private static final int LEASES = 2500;

    @Test
    void aReplacementIsCreditedWithATabThatIsNotIndexedYet() {
        TenantLimit team = TenantLimit.named("team").maxDailyCoreHours(1e6).build();
        OneCell cell = new OneCell(
                new Topology(List.of(new Site("a", "r", 1000, 100)), List.of(), List.of(team)),
                LearnedPricing.policy());
        cell.at(
                1,
                () -> IntStream.range(0, LEASES)
                        .forEach(number -> cell.leader.request(
                                new Request.Submit(query("q" + number, 1), 10_000), answer -> {}, cell.now())));
        cell.runUntil(3);
        cell.elect();
        LiveLeases leases = LeaderContext.open(cell.opening, "next", LearnedPricing.policy(), cell, cell.now())
                .leases();
        Tab last = cell.opening.debts().changed().get(LEASES - 1);
        HeldLease old = leases.find(last.id());
        Query larger = query("larger", 2);
        Estate estate = cell.ledger().estate();
        RunTime now = cell.ledger().runTime();

        assertThat(leases.coreHoursDueFrom(larger, old, estate, now))
                .isEqualTo(Tab.dueFrom(larger, old.run(), last, estate, budget -> false, now))
                .isLessThan(Tab.dueFrom(larger, old.run(), null, estate, budget -> false, now));
    }

    private static Query query(String id, double cores) {
        return Query.of(id, 600, List.of(Input.of(List.of("a"), 0, cores)))
                .withTenant("team")
                .withLeaseS(60);
    }
}
