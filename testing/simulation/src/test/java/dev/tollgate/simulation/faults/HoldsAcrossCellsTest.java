package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Query;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Watcher;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One query holds half of North America's site na1 for 50 s, and a large one waits for 80% of it for 60 s. */
class HoldsAcrossCellsTest {
    private static final double VALUE = 1e8;

    private Regions regions = new Regions();

    @ParameterizedTest
    @CsvSource({"0, 1, 2", "0, 2, 1", "1, 0, 2", "1, 2, 0", "2, 0, 1", "2, 1, 0", "1, 2, 1", "1, 2, 2"})
    void everyCellKeepsFreeJustWhatTheStatedEndsWillNotProvide(int running, int waiting, int arriving) {
        String half = regions.admit(query(running, 160, 50));
        String large = waitForMost(waiting, VALUE);
        regions.stage.runFor(25);

        assertThat(regions.fits(query(arriving, 65, 3600))).isFalse();
        assertThat(regions.fits(query(arriving, 64, 3600))).isTrue();
        regions.complete(half);
        regions.stage.runFor(3);
        assertThat(regions.read(large).mayRun()).isTrue();
    }

    @Test
    void theOwnerGivesTheHoldToTheMoreValuableOfTwoCellsWaiters() {
        String half = regions.admit(query(NA, 160, 50));
        waitForMost(EU, VALUE);
        regions.stage.runFor(10);
        String dearer = waitForMost(AP, 2 * VALUE);
        regions.stage.runFor(25);
        regions.complete(half);
        regions.stage.runFor(3);

        assertThat(regions.read(dearer).mayRun()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {NA, AP})
    void aHoldIsMadeAgainUnderANewLeaderOfAnotherCell(int cell) {
        holdForEurope();
        regions.stage.world.group(cell).elect(1, 0);
        regions.stage.runFor(12);

        assertThat(regions.fits(query(AP, 128, 3600))).isFalse();
    }

    @Test
    void aHoldEndsWhenItsCellFallsSilent() {
        holdForEurope();
        regions.stage.world.group(EU).stop();
        regions.stage.runFor(2);

        assertThat(regions.fits(query(AP, 128, 3600))).isTrue();
    }

    @Test
    void aHoldEndsWhenItHasTurnedTooMuchAwayInAThirdCell() {
        holdForEurope();
        for (int n = 0; n < 30; n++) {
            regions.stage.submit(query(AP, 128, 3600).withLeaseS(1));
        }
        regions.stage.runFor(8);

        assertThat(regions.fits(query(NA, 128, 3600).withValue(VALUE / 2))).isTrue();
    }

    @Test
    void gossipNamesAResourceOnlyWhileAQueryWaitsForIt() {
        Set<String> named = watchGossip();
        regions.admit(query(AP, 160, 50));
        assertThat(regions.fits(query(EU, 256, 600))).isFalse();
        assertThat(named).isEmpty();

        String large = waitForMost(EU, VALUE);
        regions.stage.runFor(25);
        assertThat(named).containsExactly("na1");

        regions.ask(EU, new Request.Cancel(large));
        regions.stage.runFor(2);
        named.clear();
        assertThat(regions.fits(query(AP, 128, 3600))).isTrue();
        assertThat(named).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {NA, EU})
    void atTheLastReleasesLevelNothingIsStatedAndAWaiterIsStillAdmitted(int waiting) {
        regions = Regions.atLevel(FeatureLevel.LAST_RELEASE);
        Set<String> named = watchGossip();
        String half = regions.admit(query(AP, 160, 50));
        String large = waitForMost(waiting, VALUE);
        regions.stage.runFor(25);
        regions.complete(half);
        regions.stage.runFor(3);

        assertThat(regions.read(large).mayRun()).isTrue();
        assertThat(named).isEmpty();
    }

    private void holdForEurope() {
        regions.admit(query(AP, 160, 50));
        waitForMost(EU, VALUE);
        regions.stage.runFor(25);
        assertThat(regions.fits(query(AP, 128, 3600))).isFalse();
    }

    private String waitForMost(int cell, double value) {
        Query large = query(cell, 256, 600).withValue(value).withMaxWaitS(60);
        regions.stage.submit(large);
        return large.id();
    }

    private Query query(int cell, double cores, double durationS) {
        Query pinned = regions.pinned(cell, "na1", cores);
        return Query.of(pinned.id(), durationS, pinned.inputs())
                .withValue(VALUE)
                .withLeaseS(60);
    }

    private Set<String> watchGossip() {
        Set<String> named = new HashSet<>();
        regions.stage.watch(new Watcher() {
            @Override
            public void received(LeaderProcess leader, Message message) {
                if (message instanceof Message.Gossip gossip && gossip.awaited() != null) {
                    gossip.awaited()
                            .keySet()
                            .forEach(resource -> named.add(
                                    regions.estate().resource(resource).name()));
                }
            }
        });
        return named;
    }
}
