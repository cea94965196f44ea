package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.analysis.workload.Estates;
import dev.tollgate.testbed.faults.Conditions;
import dev.tollgate.testbed.faults.ScenarioRun;
import dev.tollgate.testbed.faults.Scenarios;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The short fault test. A slow machine may miss targets, so only failures count. */
class FaultsIT {
    private static final long SEED = 1;

    @Test
    void thePromisesSurviveOneFaultOfEachKindUnderLoad() throws IOException, InterruptedException {
        Conditions twoCells = Conditions.of(Estates.synthetic(6, SEED), SEED, 1200, null, null);
        assertThat(ScenarioRun.run(Scenarios.named("tour"), twoCells, false, System.out::println)
                        .failures())
                .isEmpty();
    }
}
