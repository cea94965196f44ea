package dev.tollgate.benchmarks.prices;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.model.Decision;
import dev.tollgate.model.TraceLine;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import dev.tollgate.replay.ReplaySummary;
import dev.tollgate.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Short replays with real leaders. Virtual time makes them exact, so they are not timed tests. */
class DefaultPolicyTest {
    @Test
    void refusesFarLessThanTheCheapestBillAndKeepsTheWork() {
        Workload day = Workload.of("day", 2).withSeconds(600);
        ReplaySummary priced = replay(day, Policies.DEFAULT);
        ReplaySummary cheapest = replay(day, "cheapest");
        assertThat(priced.refusedPercent()).isLessThan(cheapest.refusedPercent() / 3);
        assertThat(priced.workPercent()).isGreaterThan(0.9 * cheapest.workPercent());
    }

    @Test
    void refusesNothingWhenAllFits() {
        assertThat(replay(Workload.of("calm", 2).withSeconds(300), Policies.DEFAULT)
                        .refusedPercent())
                .isZero();
    }

    @Test
    void cellsThatRaceForTheLastRoomDoNotCallEachOtherUnreachable() {
        List<String> refusedForAnEarlierPlacement = new ArrayList<>();
        ReplayObserver observer = new ReplayObserver() {
            @Override
            public void decided(TraceLine line, Decision decision, double atS) {
                if (decision instanceof Decision.Rejection rejection
                        && rejection.message().startsWith("Other queries took the room")) {
                    refusedForAnEarlierPlacement.add(rejection.id());
                }
            }
        };

        assertThat(replayARace(observer).reasons()).containsOnlyKeys("congested", "no_capacity");
        assertThat(refusedForAnEarlierPlacement).isEmpty();
    }

    @Test
    @KnownBug("NEW2487")
    void aQueryThatKeepsLosingRacesIsDecidedWithinTwoSeconds() {
        List<Double> lateWaitsS = new ArrayList<>();
        ReplayObserver observer = new ReplayObserver() {
            @Override
            public void decided(TraceLine line, Decision decision, double atS) {
                if (atS - line.atS() > 2) {
                    lateWaitsS.add(atS - line.atS());
                }
            }
        };

        replayARace(observer);

        assertThat(lateWaitsS).isEmpty();
    }

    private static ReplaySummary replayARace(ReplayObserver observer) {
        Workload storm = Workload.of("storm", 2).withSeconds(1810);
        ReplayOptions options =
                ReplayOptions.of(Policies.named(Policies.DEFAULT)).withCells(12);
        return Replay.run(storm.topology(), storm, options, observer);
    }

    private static ReplaySummary replay(Workload workload, String policy) {
        return Replay.run(workload.topology(), workload, ReplayOptions.of(Policies.named(policy)), ReplayObserver.NONE);
    }
}
