package dev.tollgate.spark.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WidthsTest {
    /** A work is its site, its core-seconds and its most tasks. Each needs one core. fra has 8, and sin 2. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "one work takes its whole site,          fra/10/99,          8",
        "the longer work gets more,              fra/9/99 fra/3/99,  6 2",
        "each site has its own cores,            fra/9/99 sin/9/99,  8 2",
        "a short work is left alone,             fra/0.1/99,         1",
        "what one cannot use goes to the other,  fra/9/2 fra/3/99,   2 6",
        "a full site takes nothing away,         sin/9/9 sin/9/9 sin/9/9, 1 1 1",
        "a site with no executors gives nothing, iad/9/99,           1"
    })
    void idleCoresGoToTheWorkWithTheLongestTasks(String name, String works, String cores) {
        Map<Integer, Estimates.Run> runs = new TreeMap<>();
        for (String work : works.split(" ", -1)) {
            String[] parts = work.split("/", -1);
            runs.put(
                    runs.size(),
                    new Estimates.Run(
                            Double.parseDouble(parts[1]), 1, 0, parts[0], Map.of(), 0, Integer.parseInt(parts[2])));
        }

        assertThat(new TreeMap<>(Widths.widened(runs, Map.of("fra", 8, "sin", 2))).values())
                .map(run -> "" + run.cores())
                .containsExactly(cores.split(" "));
    }
}
