package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.analysis.workload.Estates;
import dev.tollgate.testbed.faults.Conditions;
import dev.tollgate.testbed.faults.ScenarioRun;
import dev.tollgate.testbed.faults.Scenarios;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The fault tests of loans that need no wait for a loan's term. */
class LoansIT {
    @Test
    void aNewLeaderDoesNotRefillALoanOfASiteThatHasShrunk() throws IOException, InterruptedException {
        Conditions twoCells = Conditions.of(Estates.synthetic(6, 1), 1, 60, null, null);
        assertThat(ScenarioRun.run(Scenarios.named("lowered"), twoCells, false, System.out::println)
                        .failures())
                .isEmpty();
    }
}
