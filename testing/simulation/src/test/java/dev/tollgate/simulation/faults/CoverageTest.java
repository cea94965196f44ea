package dev.tollgate.simulation.faults;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import dev.tollgate.simulation.invariants.Violation;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CoverageTest {
    private final Coverage coverage = new Coverage();

    @Test
    void aRecordAndASituationThatFewSeedsMeetAreNamed() {
        Set<String> all = Coverage.required().collect(toSet());
        Set<String> most = new HashSet<>(all);
        most.removeAll(Set.of("record Cosign", "shrink"));
        coverage.addSeed(all);
        for (int seed = 1; seed < 500; seed++) {
            coverage.addSeed(most);
        }
        assertThat(coverage.tooRare()).containsOnly(entry("record Cosign", 1L), entry("shrink", 1L));
        coverage.addSeed(all);
        assertThat(coverage.tooRare()).isEmpty();
    }

    @Test
    void aWaiterForWhichNoRoomIsHeldIsCaughtStarving() {
        assertThat(LongStream.rangeClosed(1, 10).filter(CoverageTest::starvesWithoutAHold))
                .hasSizeGreaterThanOrEqualTo(5);
    }

    private static boolean starvesWithoutAHold(long seed) {
        try {
            Simulation.withAWaiterWorth(seed, 1).run(null);
            return false;
        } catch (Violation caught) {
            assertThat(caught).hasMessageContaining("passed over");
            return true;
        }
    }
}
