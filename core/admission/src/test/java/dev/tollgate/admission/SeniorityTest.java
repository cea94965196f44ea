package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeniorityTest {
    private final Seniority seniority = new Seniority();

    SeniorityTest() {
        seniority.offered(query(1));
    }

    @Test
    void littleIsGainedAtFirst() {
        assertThat(valueAfter(30, 20)).isBetween(1.0, 1.01);
    }

    @Test
    void aLargeQueryGainsMoreForItsRoomThanAMiddlingOneOrAGiant() {
        double large = valueAfter(300, 14) / 14;
        assertThat(large).isGreaterThan(valueAfter(300, 6) / 6).isGreaterThan(2 * valueAfter(300, 50) / 50);
    }

    private double valueAfter(long seconds, double size) {
        Attempt attempt = new Attempt(query(size), 1, 0);
        attempt.looks = 1;
        return seniority.value(attempt, seconds * Timeline.SECOND);
    }

    private static Query query(double cores) {
        return Query.of("q", 10, List.of(Input.of(List.of("a"), 1, cores))).withMaxWaitS(300);
    }
}
