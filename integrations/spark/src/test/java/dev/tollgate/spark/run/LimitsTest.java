package dev.tollgate.spark.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LimitsTest {
    /** A work is its site and its cores. */
    @ParameterizedTest
    @CsvSource({
        "fra1 sin1 fra1 sin1 fra1, 99, fra1 sin1 fra1 sin1",
        "sin2 sin3 sin2,           99, sin2 sin2",
        "fra1 sin1 fra1,            2, fra1 sin1",
        "fra3 fra1 sin1,           99, fra3 sin1",
        "iad1 iad1,                99, iad1"
    })
    void aStageTakesTheWorksThatFitTogetherAndAlwaysOne(String ready, int mostCores, String taken) {
        Limits limits = new Limits(Map.of("fra", 2, "sin", 4), mostCores, 1, 10);

        assertThat(limits.take(List.of(ready.split(" ")), LimitsTest::run)).containsExactly(taken.split(" "));
    }

    @ParameterizedTest
    @CsvSource({"16, 99, 8", "16, 3, 3", "1, 99, 1"})
    void oneWorkFitsAnySite(int smallestSite, int mostCores, int cores) {
        assertThat(new Limits(Map.of("fra", 100, "sin", smallestSite), mostCores, 1, 10).coresOfOneWork())
                .isEqualTo(cores);
    }

    private static Estimates.Run run(String work) {
        return new Estimates.Run(1, Integer.parseInt(work.substring(3)), 0, work.substring(0, 3), Map.of(), 0, 1);
    }
}
