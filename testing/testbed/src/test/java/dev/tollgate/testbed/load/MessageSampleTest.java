package dev.tollgate.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MessageSampleTest {
    private final MessageSample sample = new MessageSample();

    @Test
    void keepsTheFirstOfEachKindForEachReason() {
        sample.add("over_quota", 100_000, "t1 needs 4.5 of cores:ads and has 2.");
        sample.add("over_quota", 3_200_000, "t22 needs 7 of cores:search and has 0.");
        sample.add("over_quota", 4_000_000, "t1 has too many queries.");
        sample.add("error", 0, "t1 has too many queries.");

        assertThat(sample.entries())
                .isEqualTo(Map.of(
                        "over_quota",
                        List.of(
                                new LoadReport.Message(2, 0, 3, "t1 needs 4.5 of cores:ads and has 2."),
                                new LoadReport.Message(1, 4, 4, "t1 has too many queries.")),
                        "error",
                        List.of(new LoadReport.Message(1, 0, 0, "t1 has too many queries."))));
    }

    @Test
    void staysBoundedAndStillCountsEveryMessage() {
        for (int kind = 1; kind <= 100; kind++) {
            sample.add("congested", 0, "x".repeat(kind));
        }

        assertThat(sample.entries().get("congested"))
                .hasSize(MessageSample.MOST_FOR_A_REASON + 1)
                .endsWith(new LoadReport.Message(100 - MessageSample.MOST_FOR_A_REASON, 0, 0, MessageSample.OTHERS));
    }
}
