package dev.tollgate.pricing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class ByTenantTest {
    private static final Tuning TUNING = Tuning.without(Set.of());

    @Test
    void aFloodOfNewNamesPushesOutOnlyTenantsThatHaveGoneQuiet() {
        RunTimes times = new RunTimes(TUNING, new Overruns(TUNING));
        runTwiceAsLong(times, "quiet");
        for (int name = 0; name < 50_000; name++) {
            runTwiceAsLong(times, name % 1000 == 0 ? "busy" : "once" + name);
        }
        assertThat(times.expectedS(query("quiet"))).isEqualTo(10);
        assertThat(times.expectedS(query("busy"))).isBetween(19.9, 20.0);
    }

    @Test
    void overrunsAreTheRangeOfTheLatestRuns() {
        Overruns overruns = new Overruns(TUNING);
        double[] ratios = new Random(1).ints(1000, 1, 200).asDoubleStream().toArray();
        for (int runs = 1; runs <= ratios.length; runs++) {
            overruns.add("t", ratios[runs - 1]);
            DoubleSummaryStatistics latest = DoubleStream.of(ratios)
                    .limit(runs)
                    .skip(Math.max(0, runs - TUNING.overrunRuns()))
                    .summaryStatistics();
            boolean enough = runs >= TUNING.fewestOverrunRuns();
            assertThat(overruns.least("t")).isEqualTo(enough ? latest.getMin() : 1);
            assertThat(overruns.most("t")).isEqualTo(enough ? latest.getMax() : Double.POSITIVE_INFINITY);
        }
    }

    private static void runTwiceAsLong(RunTimes times, String tenant) {
        times.started(query(tenant), 1, 0);
        times.ended(query(tenant), 20);
    }

    private static Query query(String tenant) {
        return Query.of("q", 10, List.of(Input.of(List.of("a"), 1, 1))).withTenant(tenant);
    }
}
