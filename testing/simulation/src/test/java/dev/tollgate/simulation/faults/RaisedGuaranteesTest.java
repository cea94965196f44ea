package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Tampering;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of a site's 320 cores 100 have always been guaranteed to one tenant, and the rest are taken. Later guarantees must wait. */
class RaisedGuaranteesTest {
    private static final TenantLimit OLD = guaranteed("old", 100);
    private static final TenantLimit NEW = guaranteed("new", 100);

    private final Regions regions = new Regions(OLD);
    private String filler;

    @BeforeEach
    void fillTheSharedCores() {
        filler = regions.admit(regions.pinned(NA, "eu1", 220).withLeaseS(600));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 150})
    void aRaiseThatWasTakenBackWaitsForNothing(int left) {
        regions.setTenants(OLD, NEW);
        regions.setTenants(guaranteed("old", 200), NEW);
        regions.setTenants(guaranteed("old", left), NEW);
        assertOnlyTheOldGuaranteeCanBeHad("@eu0");
    }

    @Test
    void aNewCellKnowsWhichGuaranteeWaits() {
        regions.setTenants(OLD, NEW);
        assertOnlyTheOldGuaranteeCanBeHad(addCell());
    }

    @Test
    void aNewCellKnowsOfARaiseFromBeforeTheTopologyListedThem() {
        regions.stage.world.setTampering(new Tampering() {
            @Override
            public Batch logged(Batch batch) {
                List<Entry> entries = batch.entries().stream()
                        .map(entry -> entry instanceof Entry.Amend amend ? withoutOwnership(amend.charter()) : entry)
                        .toList();
                return new Batch(batch.epoch(), batch.seq(), batch.timeMs(), entries);
            }
        });
        regions.setTenants(OLD, NEW);
        regions.stage.world.setTampering(Tampering.NONE);
        assertThat(regions.estate().charter().owners().raises()).isEmpty();
        assertOnlyTheOldGuaranteeCanBeHad(addCell());
    }

    @Test
    void soDoesOneThatMissedAVersion() {
        regions.complete(filler);
        regions.admit(regions.pinned(NA, "eu1", 120).withLeaseS(600));
        LeaderProcess owner = regions.stage.world.group(EU).leader();
        owner.setHearsMessages(false);
        regions.setTenants(guaranteed("old", 200));
        regions.setTenants(guaranteed("old", 200), NEW);
        owner.setHearsMessages(true);
        regions.stage.runFor(5);

        assertThat(regions.submit(query("new", 100, "@eu0")).mayRun()).isFalse();
        regions.admit(query("old", 200, "@eu0"));
    }

    /** Returns the suffix of its IDs. */
    private String addCell() {
        Assignment adding = new Assignment(true, List.of("eu1"), List.of(), null, null);
        Answer added = regions.ask(
                NA, new Request.Assign("nx", adding, regions.estate().charter().version()));
        regions.stage.world.addCell(((Answer.Synced) added).charter());
        regions.stage.runFor(10);
        return regions.estate().suffixOf(3);
    }

    /** As a version that was made below feature level 2. */
    private static Entry withoutOwnership(ClusterConfig config) {
        return new Entry.Amend(new ClusterConfig(
                config.version(),
                config.topology(),
                config.cells(),
                config.resources(),
                config.featureLevel(),
                null,
                config.clusterId()));
    }

    private void assertOnlyTheOldGuaranteeCanBeHad(String suffix) {
        assertThat(regions.submit(query("new", 1, suffix)).mayRun()).isFalse();
        regions.admit(query("old", 100, suffix));
        regions.complete(filler);
        regions.stage.runFor(1);
        regions.admit(query("new", 100, suffix));
    }

    private Query query(String tenant, int cores, String suffix) {
        return regions.pinned(EU, "eu1", cores).withTenant(tenant).withId(tenant + cores + suffix);
    }

    private static TenantLimit guaranteed(String tenant, int cores) {
        return Regions.guaranteed(tenant, "eu1", cores);
    }
}
