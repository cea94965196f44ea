package dev.tollgate.ledger;

import static dev.tollgate.ledger.TwoCells.admit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Amendment;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.GuaranteeRaise;
import dev.tollgate.model.Guarantees;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What release 0.2.0 did not keep in its ledger is taken from its history. */
class StateOfLevelOneTest {
    /** Its data, of $8, moves in 10 s from its admission. */
    @ParameterizedTest
    @CsvSource({"4, 4, true", "14, 1, false"})
    void aReplacementHasTheCreditOfAnOldLeaseForDataThatCannotHaveMoved(int afterS, int usd, boolean admitted) {
        TwoCells cells = new TwoCells(
                FeatureLevel.ONE, new TenantLimit("default", null, null, null, null, null, null, 10.0, null, Map.of()));
        cells.dateMs = 100_000;
        cells.apply(admit("old", "fra", 40, 3600, null, 8));
        cells.dateMs += afterS * 1000L;
        cells.apply(new Entry.Amend(new Amendment(cells.estate().charter(), List.of()).raise(FeatureLevel.FOUR)));

        Entry.Admit smaller = admit("new", "fra", 20, 3600, "old", usd);
        Outcome outcome = cells.apply(
                new Entry.Admit(smaller.query(), smaller.decision(), null, null, usd * 1_000_000L, null, null, null));

        assertThat(outcome).isInstanceOf(admitted ? Outcome.Found.class : Outcome.Refused.class);
    }

    @Test
    void theRaisesThatACheckpointLacksAreRecoveredInTheirOrder() {
        TwoCells cells = new TwoCells(FeatureLevel.ONE, guaranteed("first", 30));
        for (int first : List.of(30, 35)) {
            Topology before = cells.estate().topology();
            cells.apply(admit("q" + first, "fra", 1, 60, null, 0));
            cells.apply(new Entry.Amend(cells.estate()
                    .charter()
                    .amend(new Topology(
                            before.sites(),
                            before.links(),
                            List.of(guaranteed("first", first), guaranteed("second", 20))))));
        }

        Snapshot recovered = RecoveredRaises.into(
                withoutRaises(cells.ledger.snapshot()),
                after -> cells.history.events().stream().skip(after).limit(2).toList());

        assertThat(recovered.topology().raises())
                .containsExactly(
                        new GuaranteeRaise(Guarantees.ownPool("fra", "first"), 5000),
                        new GuaranteeRaise(Guarantees.ownPool("fra", "second"), 20_000));
    }

    private static Snapshot withoutRaises(Snapshot all) {
        Snapshot.TopologySection its = all.topology();
        return new Snapshot(
                all.log(),
                new Snapshot.TopologySection(
                        its.charter(), its.cell(), its.capacityInForce(), its.fencedAtMs(), null, its.custody(), null),
                all.queries(),
                all.loans(),
                all.clockMs(),
                all.leases(),
                all.replaced());
    }

    private static TenantLimit guaranteed(String tenant, double cores) {
        return new TenantLimit(tenant, null, null, null, null, null, null, null, null, Map.of("fra", cores));
    }
}
