package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Watcher;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All three cells run many tiny queries at one site of 320 cores, so its figures are told only roughly. */
class BusyLoansTest {
    private static final double TINY = 0.02;

    private Regions regions = new Regions(new TenantLimit("default", 1000.0, null, null));

    @Test
    void mostChangesAreNotToldAndTheFiguresThenSettleExactly() {
        churn(2, 60);
        Set<Long> needsTold = new HashSet<>();
        regions.stage.watch(new Watcher() {
            @Override
            public void told(LeaderProcess leader, int cell, Message.Gossip gossip) {
                if (leader.cell() == EU && cell == NA) {
                    needsTold.add(leader.afresh(gossip, cell).asBorrower().need()[line()]);
                }
            }
        });
        churn(3, 60);
        assertThat(needsTold).as("in over 30 messages").hasSizeBetween(2, 8);
        assertThat(usedAsSeenBy(AP)).isLessThan(regions.stage.reserved("na1"));

        regions.stage.runFor(7);
        for (int cell : List.of(NA, EU, AP)) {
            assertThat(usedAsSeenBy(cell)).isEqualTo(regions.stage.reserved("na1"));
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "2, 0", "0, 1", "2, 1"})
    void aQueryGetsAllThatIsLeftToTheLastCoreAndNoMore(int asker, int millicoresTooMany) {
        churn(3, 60);
        double left = (320_000 - regions.stage.reserved("na1") + millicoresTooMany) / 1000.0;
        assertThat(usedAsSeenBy(asker)).isLessThan(regions.stage.reserved("na1"));

        assertThat(regions.reasonFor(regions.pinned(asker, "na1", left)))
                .isEqualTo(millicoresTooMany == 0 ? "admitted" : Reasons.NO_CAPACITY);
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.FOUR, FeatureLevel.LATEST})
    void everyPromiseHoldsThroughElectionsAndCuts(int featureLevel) {
        regions = Regions.atLevel(featureLevel, new TenantLimit("default", 1000.0, null, null));
        for (int cell : List.of(NA, EU)) {
            churn(2, 1);
            regions.stage.world.group(cell).leader().crash();
            churn(2, 1);
            regions.cutOff(AP);
            churn(1, 1);
            regions.stage.world.network().heal();
        }
        assertThat(regions.stage.admitted).hasSizeGreaterThan(300);
        regions.stage.checkRecovery();
    }

    @ParameterizedTest
    @CsvSource({"0.02, true", "0.5, false"})
    void aNearlyFullSiteLendsItsSmallFloatOnlyIfThatCoversAQuery(double cores, boolean keepsAFloat) {
        regions.admit(regions.pinned(NA, "na1", 319).withLeaseS(60));
        assertThat(regions.fits(regions.pinned(EU, "na1", cores))).isTrue();
        regions.stage.runFor(2);

        long idle = regions.stage
                .world
                .group(EU)
                .books()
                .loans()
                .outstanding(regions.estate().resourceIndex("na1"), EU);
        assertThat(idle > 0).isEqualTo(keepsAFloat);
    }

    private void churn(int seconds, int leaseS) {
        for (int step = 0; step < 20 * seconds; step++) {
            for (int cell : List.of(NA, EU, AP)) {
                regions.stage.submit(regions.pinned(cell, "na1", TINY).withLeaseS(leaseS));
            }
            regions.stage.runFor(0.05);
        }
        regions.stage.runFor(0.5);
    }

    private long usedAsSeenBy(int cell) {
        int site = regions.estate().resourceIndex("na1");
        return regions.stage.world.group(cell).leader().peek().usedByOthers()[site]
                + regions.stage.world.group(cell).books().reserved(site);
    }

    private int line() {
        List<Integer> lines = IntStream.of(regions.estate().ownedBy(NA)).boxed().toList();
        return lines.indexOf(regions.estate().resourceIndex("na1"));
    }
}
