package dev.tollgate.benchmarks.prices;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import dev.tollgate.replay.ReplaySummary;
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
    void makingRoomAheadOfScheduledBurstsPays() {
        Workload cron = Workload.of("cron", 2).withSeconds(1250);
        assertThat(replay(cron, Policies.DEFAULT).refusedPercent())
                .isLessThan(replay(cron, "no-foresight").refusedPercent());
    }

    @Test
    void theOnlyLeadersSuccessorStillKnowsWhenTheNextBurstComes() {
        Workload cron = Workload.of("cron", 2).withSeconds(900);
        int[] refusedAhead = {0};
        ReplayOptions options =
                ReplayOptions.of(Policies.named(Policies.DEFAULT)).withCells(1).withFailoverAtS(700);
        Replay.run(cron.topology(), cron, options, new ReplayObserver() {
            @Override
            public void decided(TraceLine line, Decision decision, double atS) {
                refusedAhead[0] += line.atS() > 870 && decision instanceof Decision.Rejection ? 1 : 0;
            }
        });
        assertThat(refusedAhead[0]).isGreaterThan(30);
    }

    @Test
    void cellsThatRaceForTheLastRoomDoNotCallEachOtherUnreachable() {
        Workload storm = Workload.of("storm", 2).withSeconds(1810);
        ReplayOptions options =
                ReplayOptions.of(Policies.named(Policies.DEFAULT)).withCells(12);
        assertThat(Replay.run(storm.topology(), storm, options, ReplayObserver.NONE)
                        .reasons())
                .containsOnlyKeys("congested", "no_capacity");
    }

    @Test
    void inABurstTheSmallQueriesGetInThoughTheyComeLast() {
        List<TraceLine> trace = new ArrayList<>();
        for (int i = 0; i < 2100; i++) {
            double atS = i < 100 ? i : 100;
            double cores = i >= 100 && i < 1100 ? 10 : 1;
            trace.add(new TraceLine(atS, 20, Query.of("q" + i, 20, List.of(Input.of(List.of("a"), 1, cores)))));
        }
        int[] smallAdmitted = {0};
        Topology oneSite = new Topology(List.of(new Site("a", "eu", 20, 100)), List.of());
        Replay.run(oneSite, trace, ReplayOptions.of(Policies.named(Policies.DEFAULT)), new ReplayObserver() {
            @Override
            public void decided(TraceLine line, Decision decision, double atS) {
                boolean lateAndSmall = line.atS() == 100 && line.query().cores() == 1;
                smallAdmitted[0] += lateAndSmall && decision instanceof Decision.Admission ? 1 : 0;
            }
        });
        assertThat(smallAdmitted[0]).isEqualTo(1000);
    }

    private static ReplaySummary replay(Workload workload, String policy) {
        return Replay.run(workload.topology(), workload, ReplayOptions.of(Policies.named(policy)), ReplayObserver.NONE);
    }
}
