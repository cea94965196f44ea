package dev.tollgate.spark.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurnoverTest {
    @Test
    void aLineMovesOnlyIfEachOfItsSitesHasJustAdmittedAStatement() {
        Turnover turnover = new Turnover(Duration.ofNanos(10));
        turnover.admitted(List.of("fra", "sin"), 0);
        turnover.admitted(List.of("fra"), 5);

        assertThat(turnover.isAtAll(List.of("fra", "sin"), 9)).isTrue();
        assertThat(turnover.isAtAll(List.of("fra", "sin"), 12)).isFalse();
        assertThat(turnover.isAtAll(List.of("fra"), 12)).isTrue();
        assertThat(turnover.isAtAll(List.of("iad"), 0)).isFalse();
    }
}
