package dev.tollgate.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.Loss;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import dev.tollgate.replay.ReplaySummary;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Replays in which sites and regions are lost. Each site has 320 cores. */
class ReplayLossTest {
    private static final ReplayOptions PLAIN = ReplayOptions.of(Policies.named(Policies.DEFAULT));

    @Test
    void whatALostRegionBorrowedComesBack() {
        List<TraceLine> trace = List.of(
                line(0, 1000, "holds@ap0", "eu1"),
                line(20, 1, "early@eu0", "eu1"),
                line(50, 1, "dead@ap0", "ap1"),
                line(130, 1, "late@eu0", "eu1"),
                line(320, 1, "back@ap0", "ap1"));
        ReplayOptions options = PLAIN.withLosses(List.of(Loss.parse("ap@10+300", true)), false);
        ReplaySummary lapsing = replay(trace, options);
        assertThat(lapsing.admitted()).isEqualTo(3);
        assertThat(lapsing.fromLostSites()).isEqualTo(1);
    }

    @Test
    void aCellOutlivesAnyOneSiteAndAQueryThatRanThereIsStopped() {
        for (int site = 0; site < 4; site++) {
            String other = "eu" + (site + 1) % 4;
            List<TraceLine> trace = List.of(
                    line(0, 60, "there@na0", "eu" + site),
                    line(1, 60, "elsewhere@" + other, "na1"),
                    line(10.1, 1, "next@" + other, other),
                    line(100, 1, "last@na0", "na2"));
            ReplaySummary summary =
                    replay(trace, PLAIN.withLosses(List.of(Loss.parse("eu" + site + "@10+60", true)), false));
            assertThat(summary.admitted()).isEqualTo(4);
            assertThat(summary.interrupted()).isEqualTo(1);
            assertThat(summary.leasesLost()).isZero();
        }
    }

    @Test
    void aQueryWhoseCellIsLostCountsAsRefusedUnlessTheCellIsImmortal() {
        List<TraceLine> trace = List.of(line(0, 1, "first@na0", "na1"), line(20, 1, "second@ap0", "ap1"));
        List<Loss> losses = List.of(Loss.parse("na@10+300", true), Loss.parse("eu@10+300", true));
        assertThat(replay(trace, PLAIN.withCells(1).withLosses(losses, false)).reasons())
                .isEqualTo(Map.of("unanswered", 1L));
        assertThat(replay(trace, PLAIN.withCells(1).withLosses(losses, true)).admitted())
                .isEqualTo(2);
    }

    @Test
    void aLossEndsThoughNoQueryComesAfterIt() {
        TraceLine patient = line(20, 1, "waits@na0", "eu1");
        List<TraceLine> trace = List.of(
                line(0, 1, "first@na0", "na1"),
                patient.withQuery(patient.query().withMaxWaitS(600)));
        assertThat(replay(trace, PLAIN.withLosses(List.of(Loss.parse("eu1@10+60", true)), false))
                        .admitted())
                .isEqualTo(2);
    }

    @Test
    void aLossBeginsThoughNoQueryComesAfterIt() {
        ReplayOptions options = PLAIN.withLosses(List.of(Loss.parse("eu1@100+60", true)), false);
        assertThat(replay(List.of(line(0, 1000, "runs@na0", "eu1")), options).interrupted())
                .isEqualTo(1);
    }

    @Test
    void aClientWaitsAsLongAsItsTenantsDefault() {
        Topology plain = ThreeContinents.TOPOLOGY;
        TenantLimit patient = new TenantLimit("*", null, null, null, 600.0, null, null, null, null, Map.of());
        Topology topology = new Topology(plain.sites(), plain.links(), List.of(patient), null);
        List<TraceLine> trace = List.of(line(20, 1, "waits@na0", "eu1"), line(300, 1, "last@na0", "na1"));
        ReplayOptions options = PLAIN.withLosses(List.of(Loss.parse("eu1@10+120", true)), false);
        assertThat(Replay.run(topology, trace, options, ReplayObserver.NONE).admitted())
                .isEqualTo(2);
    }

    @Test
    void aLossThatCannotBeReadIsRefused() {
        assertThatThrownBy(() -> Loss.parse("fra@10", true)).hasMessageContaining("fra@600+120");
        assertThatThrownBy(() -> replay(List.of(), PLAIN.withLosses(List.of(Loss.parse("mars@1+1", false)), false)))
                .hasMessageContaining("--cut")
                .hasMessageContaining("mars");
    }

    private static ReplaySummary replay(List<TraceLine> trace, ReplayOptions options) {
        return Replay.run(ThreeContinents.TOPOLOGY, trace, options, ReplayObserver.NONE);
    }

    private static TraceLine line(double atS, double runsS, String id, String site) {
        Input input = new Input("", List.of(site), 0, 300, 0, false, null, List.of(site));
        return new TraceLine(atS, runsS, Query.of(id, 8, List.of(input)).withValue(1e9));
    }
}
