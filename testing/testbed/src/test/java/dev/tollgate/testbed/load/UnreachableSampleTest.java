package dev.tollgate.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UnreachableSampleTest {
    private final UnreachableSample sample = new UnreachableSample();

    @Test
    void countsMessagesOfOneKindByTheSecond() {
        sample.add(100_000, 9_000, "s1 does not answer.");
        sample.add(200_000, 4_000, "s22 does not answer.");
        sample.add(300_000, 1_000, "The room is late.");
        sample.add(2_100_000, 2_000, "s3 does not answer.");

        assertThat(sample.entries())
                .containsExactly(
                        new LoadReport.Unreachable(0, 2, 9, "s1 does not answer."),
                        new LoadReport.Unreachable(0, 1, 1, "The room is late."),
                        new LoadReport.Unreachable(2, 1, 2, "s3 does not answer."));
    }

    @Test
    void staysBoundedAndLeavesRoomForLaterSeconds() {
        for (long second = 0; second < 100; second++) {
            for (int kind = 0; kind < 100; kind++) {
                sample.add(second * 1_000_000, 0, "x".repeat(kind));
            }
        }

        assertThat(sample.entries()).hasSize(UnreachableSample.MOST_ENTRIES);
        assertThat(sample.entries())
                .filteredOn(entry -> entry.second() == 0)
                .hasSize(UnreachableSample.MOST_IN_A_SECOND);
    }
}
