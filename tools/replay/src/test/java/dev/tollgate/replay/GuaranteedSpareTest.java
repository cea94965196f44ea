package dev.tollgate.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Documents;
import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.pricing.Policies;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tenant gold is guaranteed 80 of the site's 100 cores. */
class GuaranteedSpareTest {
    private static final Topology TOPOLOGY = Documents.parse("""
            sites: [{name: a, region: r, servers: 10, cores_per_server: 10}]
            links: []
            tenants: [{name: gold, guaranteed_cores: {a: 80}}]
            """.getBytes(StandardCharsets.UTF_8), Topology.class);

    /** The most cores in use for any length of time, by queries whose floor is under 1. */
    private static final class Peaks implements ReplayObserver {
        private final Map<Query, Double> cores = new HashMap<>();
        private double lastS;
        double ofAll;
        double ofGold;
        double ofOthers;
        /** The longest that others have kept guaranteed cores while gold could have used them. */
        double longestKeptS;

        private double keptS;

        @Override
        public void speedChanged(TraceLine line, double speed, double atS) {
            if (atS > lastS) {
                ofAll = Math.max(ofAll, usedBy("gold") + usedBy("other"));
                ofGold = Math.max(ofGold, usedBy("gold"));
                ofOthers = Math.max(ofOthers, usedBy("other"));
                keptS = isGoldSlowed() && usedBy("other") > 20.01 ? keptS + atS - lastS : 0;
                longestKeptS = Math.max(longestKeptS, keptS);
            }
            lastS = atS;
            cores.put(line.query(), speed * line.query().cores());
        }

        @Override
        public void ended(TraceLine line, Placement placement, double doneS, double atS) {
            if (placement.floor() < 1) {
                speedChanged(line, 0, atS);
                cores.remove(line.query());
            }
        }

        private boolean isGoldSlowed() {
            return cores.entrySet().stream()
                    .anyMatch(use -> use.getKey().tenant().equals("gold")
                            && use.getValue() < 0.99 * use.getKey().cores());
        }

        private double usedBy(String tenant) {
            return cores.entrySet().stream()
                    .filter(use -> use.getKey().tenant().equals(tenant))
                    .mapToDouble(Map.Entry::getValue)
                    .sum();
        }
    }

    @Test
    void aQueryThatOverrunsWithinItsGuaranteeIsOnTime() {
        List<TraceLine> trace = new ArrayList<>();
        for (int atS = 0; atS < 20; atS += 2) {
            trace.addAll(List.of(line(atS, "gold", 1, 1, 3), line(atS, "other", 1, 1, 3)));
        }
        trace.add(new TraceLine(30, 150, line(30, "gold", 80, 100, 200).query()));
        for (int atS = 30; atS < 280; atS += 10) {
            trace.add(line(atS, "other", 60, 9.9, 40));
        }

        assertThat(replay(trace, ReplayObserver.NONE).timeliness().lateWithFloorPercent())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void othersBorrowOnlyWhatGoldLeavesIdleAndGoldMayUseTheCommonCoresToo(long seed) {
        Random random = new Random(seed);
        List<TraceLine> trace = new ArrayList<>();
        for (int atS = 0; atS < 600; atS += 2) {
            double runsS = 1 + 15 * random.nextDouble();
            trace.add(line(atS, random.nextInt(5) == 0 ? "other" : "gold", 1 + random.nextInt(50), runsS, 3 * runsS));
        }
        Peaks peaks = new Peaks();
        replay(trace, peaks);

        assertThat(peaks.ofOthers).isGreaterThan(21);
        assertThat(peaks.longestKeptS).as("until spare is next shared out").isLessThanOrEqualTo(0.501);
        assertThat(peaks.ofGold).isGreaterThan(90);
        assertThat(peaks.ofAll).isBetween(99.0, 100.01);
    }

    private static ReplaySummary replay(List<TraceLine> trace, ReplayObserver observer) {
        return Replay.run(TOPOLOGY, trace, ReplayOptions.of(Policies.named(Policies.DEFAULT)), observer);
    }

    private static TraceLine line(int atS, String tenant, int cores, double runsS, double withinS) {
        Query query = Query.of(tenant + atS, runsS, List.of(Input.of(List.of("a"), 0, cores)));
        return new TraceLine(atS, runsS, query.withTenant(tenant).withFinishWithinS(withinS));
    }
}
