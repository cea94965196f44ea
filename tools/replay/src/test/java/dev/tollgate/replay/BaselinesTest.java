package dev.tollgate.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.baselines.Baseline;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** On two sites of 100 cores, with no link. */
class BaselinesTest {
    private static final Topology ESTATE =
            new Topology(List.of(new Site("a", "r", 10, 10), new Site("b", "r", 10, 10)), List.of());

    @Test
    void fairGivesEqualSharesAndPassesOnWhatIsNotNeeded() {
        // At b, two get 50 each. That holds "both" to 25 cores at a, where "small" needs 10, and "rest" gets the other
        // 65.
        Watched run = replay(
                Baseline.FAIR,
                line("small", 0, 100, 1000.0, 10, 0),
                line("rest", 0, 100, 1000.0, 100, 0),
                line("both", 0, 100, 1000.0, 50, 100),
                line("other", 0, 100, 1000.0, 0, 80));
        Map<String, Double> expected = Map.of("small", 1.0, "rest", 0.65, "both", 0.5, "other", 50 / 80.0);
        expected.forEach((id, speed) -> assertThat(run.speedAt(id, 1)).as(id).isBetween(0.99 * speed, speed + 1e-6));
    }

    @Test
    void smallestFirstTakesFromALargerQueryAtOnce() {
        Watched run = replay(
                Baseline.SMALLEST_FIRST, line("large", 0, 100, 200.0, 100, 0), line("small", 10, 10, 20.0, 60, 0));
        assertThat(run.speedAt("large", 10)).isCloseTo(0.4, within(1e-6));
        assertThat(run.endedAt("small")).isCloseTo(20, within(1e-3));
        assertThat(run.endedAt("large")).isBetween(106.0, 106.5);
    }

    @Test
    void aQueueServesInTurnAtFullSpeedAndLetsWhatFitsPass() {
        Watched run = replay(
                Baseline.SITE_QUEUE,
                line("first", 0, 10, 100.0, 80, 0),
                line("second", 1, 10, 100.0, 80, 0),
                line("third", 2, 1, 100.0, 80, 0),
                line("fits", 3, 5, 100.0, 20, 0));
        assertThat(run.endedAt("fits")).isCloseTo(8, within(1e-3));
        assertThat(run.endedAt("second")).isBetween(20.0, 20.5);
        assertThat(run.endedAt("third")).isBetween(21.0, 22.0);
        assertThat(run.speeds.values()).flatMap(Map::values).containsOnly(0.0, 1.0);
    }

    @ParameterizedTest
    @EnumSource
    void aQueryGivesUpOnceFullSpeedWouldBeLate(Baseline baseline) {
        Watched run = new Watched();
        ReplaySummary summary = replay(
                baseline, run, List.of(line("reserved", 0, 100, null, 100, 0), line("starved", 1, 10, 30.0, 50, 0)));
        assertThat(run.endedAt("starved")).isBetween(21.0, 21.5);
        assertThat(summary.admitted()).isEqualTo(2);
        assertThat(summary.missed()).isEqualTo(1);
        assertThat(summary.missedPercent()).isEqualTo(50);
    }

    @ParameterizedTest
    @EnumSource
    void withNoDeadlineAQueryReservesInFullOrIsRefused(Baseline baseline) {
        TraceLine patient = line("patient", 2, 10, null, 60, 0);
        Watched run = new Watched();
        ReplaySummary summary = replay(
                baseline,
                run,
                List.of(
                        line("first", 0, 10, null, 60, 0),
                        line("refused", 1, 10, null, 60, 0),
                        patient.withQuery(patient.query().withMaxWaitS(30))));
        assertThat(summary.reasons()).isEqualTo(Map.of("no_capacity", 1L));
        assertThat(summary.timeliness()).isNull();
        assertThat(run.endedAt("patient")).isBetween(20.0, 21.0);
        assertThat(run.speeds).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void noSiteIsUsedBeyondItsCoresUnderOverload(Baseline baseline) {
        Random random = new Random(1);
        List<TraceLine> trace = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            int runsS = 1 + random.nextInt(20);
            Double withinS = index % 10 == 0 ? null : Double.valueOf(3 * runsS);
            trace.add(line("q" + index, 0.7 * index, runsS, withinS, 1 + random.nextInt(50), random.nextInt(40)));
        }
        Watched run = new Watched();
        assertThat(replay(baseline, run, trace).missedPercent()).isBetween(10.0, 90.0);
        assertThat(run.ends).hasSameSizeAs(run.placements);
        double peak = run.speeds.values().stream()
                .flatMap(changes -> changes.keySet().stream())
                .distinct()
                .mapToDouble(atS -> trace.stream()
                        .mapToDouble(line -> run.speedAt(line.query().id(), atS)
                                * line.query().inputs().get(0).cores())
                        .sum())
                .max()
                .orElseThrow();
        assertThat(peak).isBetween(99.0, 100.001);
    }

    @ParameterizedTest
    @EnumSource
    void ofTwoCopiesTheLessCrowdedIsUsed(Baseline baseline) {
        Query either = Query.of("either", 10, List.of(Input.of(List.of("a", "b"), 1, 80)))
                .withFinishWithinS(20.0);
        for (int atA : List.of(0, 90)) {
            Watched run = replay(baseline, line("busy", 0, 10, 20.0, atA, 90 - atA), new TraceLine(1, 10, either));
            assertThat(run.endedAt("either")).isCloseTo(11, within(1e-3));
            assertThat(run.endedAt("busy")).isCloseTo(10, within(1e-3));
        }
    }

    @ParameterizedTest
    @EnumSource
    void aSecondResizeOfOneIdTakesThePlaceOfTheFirst(Baseline baseline) {
        TraceLine first = line("first", 1, 100, null, 60, 0);
        TraceLine second = line("second", 2, 10, null, 70, 0);
        Watched run = replay(
                baseline,
                line("small", 0, 100, null, 10, 0),
                first.withQuery(first.query().withReplaces("small")),
                second.withQuery(second.query().withReplaces("small")));
        assertThat(run.ends).isEqualTo(Map.of("small", 1.0, "first", 2.0, "second", 12.0));
    }

    @ParameterizedTest
    @EnumSource
    void aResizeComesAsMuchLaterAsItsQueryHasWaited(Baseline baseline) {
        Watched run = replayAShrinkBesideAFullSite(baseline, 60);

        assertThat(run.starts.get("large")).isGreaterThanOrEqualTo(10);
        assertThat(run.starts.get("small")).isCloseTo(run.starts.get("large") + 3, within(1e-3));
        assertThat(run.endedAt("large")).isEqualTo(run.starts.get("small"));
    }

    @ParameterizedTest
    @EnumSource
    void aRefusedQueryIsNotResized(Baseline baseline) {
        assertThat(replayAShrinkBesideAFullSite(baseline, 0).starts).containsOnlyKeys("busy");
    }

    private static Watched replayAShrinkBesideAFullSite(Baseline baseline, double maxWaitS) {
        TraceLine large = line("large", 1, 5, null, 90, 0);
        TraceLine small = line("small", 4, 5, null, 10, 0);
        return replay(
                baseline,
                line("busy", 0, 10, null, 80, 0),
                large.withQuery(large.query().withMaxWaitS(maxWaitS)),
                small.withQuery(small.query().withReplaces("large")));
    }

    @Test
    void lossesAreRefusedRatherThanIgnored() {
        assertThatThrownBy(() -> ReplayOptions.named("fair").withLosses(List.of(Loss.parse("a@1+1", true)), false))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("models no failures");
        assertThatThrownBy(() -> ReplayOptions.named("fare")).hasMessageContainingAll("cheapest", "site-queue");
    }

    private static final class Watched implements ReplayObserver {
        final Map<String, TreeMap<Double, Double>> speeds = new HashMap<>();
        final Map<String, Placement> placements = new HashMap<>();
        final Map<String, Double> starts = new HashMap<>();
        final Map<String, Double> ends = new HashMap<>();

        @Override
        public void decided(TraceLine line, Decision decision, double atS) {
            if (decision instanceof Decision.Admission admission) {
                placements.put(decision.id(), admission.placement());
                starts.put(decision.id(), atS);
            }
        }

        @Override
        public void speedChanged(TraceLine line, double speed, double atS) {
            speeds.computeIfAbsent(line.query().id(), id -> new TreeMap<>()).put(atS, speed);
        }

        @Override
        public void ended(TraceLine line, Placement placement, double doneS, double atS) {
            assertThat(ends.put(line.query().id(), atS)).isNull();
        }

        double endedAt(String id) {
            return ends.getOrDefault(id, Double.NaN);
        }

        double speedAt(String id, double atS) {
            if (!(atS >= starts.getOrDefault(id, Double.NaN) && atS < endedAt(id))) {
                return 0;
            }
            TreeMap<Double, Double> changes = speeds.get(id);
            return changes == null ? 1 : changes.floorEntry(atS).getValue();
        }
    }

    private static Watched replay(Baseline baseline, TraceLine... trace) {
        Watched run = new Watched();
        replay(baseline, run, Arrays.asList(trace));
        return run;
    }

    private static ReplaySummary replay(Baseline baseline, Watched run, List<TraceLine> trace) {
        return Replay.run(ESTATE, trace, ReplayOptions.named(baseline.policyName()), run);
    }

    private static TraceLine line(String id, double atS, double runsS, @Nullable Double withinS, int atA, int atB) {
        List<Input> inputs = new ArrayList<>();
        if (atA > 0) {
            inputs.add(Input.of(List.of("a"), 1, atA));
        }
        if (atB > 0) {
            inputs.add(Input.of(List.of("b"), 1, atB));
        }
        return new TraceLine(atS, runsS, Query.of(id, runsS, inputs).withFinishWithinS(withinS));
    }
}
