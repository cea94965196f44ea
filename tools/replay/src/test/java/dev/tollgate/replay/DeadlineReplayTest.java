package dev.tollgate.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.pricing.Policies;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two cells of one 100-core site each, at half as much load again as they can carry. */
class DeadlineReplayTest {
    private static final double MILLICORES = 100_000;
    private static final Topology TOPOLOGY = new Topology(
            List.of(new Site("a", "east", 1, 100), new Site("b", "west", 1, 100)),
            List.of(new Link("a", "b", 1, 0.05, 40)),
            List.of());

    /** Works out each site's use from the speeds alone. */
    private static final class Watch implements ReplayObserver {
        private static final class Run {
            final TraceLine line;
            final Placement placement;
            double speed;
            double sinceS;
            double doneS;

            Run(TraceLine line, Placement placement, double atS) {
                this.line = line;
                this.placement = placement;
                sinceS = atS;
            }
        }

        final Map<String, Run> runs = new HashMap<>();
        final Map<String, TreeMap<Double, Double>> changesBySite = new HashMap<>();
        int onSpareAlone;
        int belowFloor;
        int rigidSlowed;
        int rigidStopped;

        @Override
        public void decided(TraceLine line, Decision decision, double atS) {
            if (decision instanceof Decision.Admission admission) {
                runs.put(decision.id(), new Run(line, admission.placement(), atS));
                onSpareAlone += admission.placement().floor() == 0 ? 1 : 0;
                speedChanged(line, admission.placement().floor(), atS);
            }
        }

        @Override
        public void speedChanged(TraceLine line, double speed, double atS) {
            Run run = runs.get(line.query().id());
            rigidSlowed += run.placement.rigid() && speed != 1 && (speed > 0 || run.speed > 0) ? 1 : 0;
            belowFloor += speed < run.placement.floor() ? 1 : 0;
            set(run, speed, atS);
        }

        @Override
        public void stopped(TraceLine line, double atS) {
            Run run = runs.get(line.query().id());
            rigidStopped += run.placement.rigid() && run.speed == 1 ? 1 : 0;
            set(run, 0, atS);
        }

        double fullest() {
            runs.values().stream()
                    .filter(run -> run.speed > 0)
                    .forEach(run -> set(run, 0, run.sinceS + (run.line.runsS() - run.doneS) / run.speed - 1e-4));
            double fullest = 0;
            for (TreeMap<Double, Double> changes : changesBySite.values()) {
                double used = 0;
                for (double change : changes.values()) {
                    used += change;
                    fullest = Math.max(fullest, used / MILLICORES);
                }
            }
            return fullest;
        }

        private void set(Run run, double speed, double atS) {
            for (Placement.Part part : run.placement.parts()) {
                changesBySite
                        .computeIfAbsent(part.site(), site -> new TreeMap<>())
                        .merge(
                                atS,
                                (speed - run.speed)
                                        * part.share()
                                        * run.line.query().cores()
                                        * 1000,
                                Double::sum);
            }
            run.doneS += run.speed * (atS - run.sinceS);
            run.sinceS = atS;
            run.speed = speed;
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void speedsFillASiteAndNeverPassItOrFallBelowAFloor(long seed) {
        checkSpeeds(trace(seed, 0.8));
        // At that load only a few in 600 run on spare alone, and on some seeds none.
        List<TraceLine> denser = trace(seed, 0.8).stream()
                .map(line -> new TraceLine(line.atS() / 2, line.runsS(), line.query()))
                .toList();
        assertThat(checkSpeeds(denser).onSpareAlone).isPositive();
    }

    @Test
    void deadlinesMissLessThanRefusals() {
        ReplaySummary without = replay(trace(1, 0), ReplayObserver.NONE);
        ReplaySummary with = replay(trace(1, 1), ReplayObserver.NONE);
        assertThat(without.timeliness()).isNull();
        assertThat(with.timeliness().missedPercent()).isLessThan(without.refusedPercent());
        assertThat(with.timeliness().lateWithFloorPercent()).isLessThan(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void preemptibleWorkThatCannotSlowIsStoppedAndNeverSlowedOrPaused(long seed) {
        Random random = new Random(seed);
        List<TraceLine> mixed = trace(seed, 0.5).stream()
                .map(line -> random.nextBoolean()
                        ? line
                        : new TraceLine(
                                line.atS(),
                                line.runsS(),
                                line.query().withPreemptible(true).withCanSlow(random.nextBoolean())))
                .toList();

        Watch watch = checkSpeeds(mixed);

        assertThat(watch.rigidSlowed).isZero();
        assertThat(watch.rigidStopped).isPositive();
    }

    @Test
    void stoppedWorkCountsAsMissedThoughNoQueryHasADeadline() {
        Query job = Query.of("job@a", 60, List.of(new Input("", List.of("a"), 0, 90, 0, false, null, List.of("a"))));
        List<TraceLine> trace = List.of(
                new TraceLine(0, 60, job.withPreemptible(true).withCanSlow(false)),
                new TraceLine(5, 60, job.withId("urgent@a")));

        assertThat(replay(trace, ReplayObserver.NONE).timeliness().missed()).isEqualTo(1);
    }

    private static Watch checkSpeeds(List<TraceLine> trace) {
        Watch watch = new Watch();
        replay(trace, watch);
        assertThat(watch.belowFloor).isZero();
        assertThat(watch.fullest()).isBetween(0.999, 1.000001);
        return watch;
    }

    private static ReplaySummary replay(List<TraceLine> trace, ReplayObserver observer) {
        return Replay.run(TOPOLOGY, trace, ReplayOptions.of(Policies.named(Policies.DEFAULT)), observer);
    }

    private static List<TraceLine> trace(long seed, double shareWithDeadline) {
        Random random = new Random(seed);
        List<TraceLine> lines = new ArrayList<>();
        for (int number = 0; number < 600; number++) {
            String site = random.nextInt(3) == 0 ? "b" : "a";
            double durationS = 8 * Math.exp(random.nextGaussian());
            double cores = Math.min(90, 8 * Math.exp(random.nextGaussian()));
            Query query = Query.of("q" + number + "@" + site, durationS, List.of(Input.of(List.of(site), 0.1, cores)));
            double runsS = durationS * (0.7 + 0.5 * random.nextDouble());
            boolean hasDeadline = random.nextDouble() < shareWithDeadline;
            lines.add(new TraceLine(number / 2.0, runsS, hasDeadline ? query.withFinishWithinS(2 * durationS) : query));
        }
        return lines;
    }
}
