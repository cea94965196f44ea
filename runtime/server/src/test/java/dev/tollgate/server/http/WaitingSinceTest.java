package dev.tollgate.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import java.util.List;
import org.junit.jupiter.api.Test;

class WaitingSinceTest {
    private static final long LATER = WaitingSince.KEPT_MS + 10;

    private final WaitingSince waits = new WaitingSince();

    @Test
    void aQueryIsKnownUntilItIsAnsweredOrItsCallerStopsAsking() {
        waits.answered(query("q"), 1, Answer.RESIGNED, 10);
        assertThat(waits.firstAskedAtMs(query("q"), LATER - 1)).isEqualTo(1);
        assertThat(waits.firstAskedAtMs(query("q"), LATER)).isEqualTo(LATER);
        waits.answered(query("q"), 1, new Answer.Invalid("id", "is wrong"), 20);
        assertThat(waits.firstAskedAtMs(query("q"), 30)).isEqualTo(30);
    }

    @Test
    void aFloodTakesBoundedRoomAndOnlyForAWhile() {
        for (int number = 0; number < Limits.OPEN_OPS; number++) {
            waits.answered(query("q" + number), 1, Answer.OVERLOADED, 10);
        }
        waits.answered(query("more"), 1, Answer.OVERLOADED, 10);
        assertThat(waits.firstAskedAtMs(query("more"), 20)).isEqualTo(20);
        waits.answered(query("more"), 20, Answer.OVERLOADED, LATER);
        assertThat(waits.firstAskedAtMs(query("more"), LATER)).isEqualTo(20);
    }

    private static Query query(String id) {
        return Query.of(id, 60, List.of(Input.of(List.of("a"), 1, 1)));
    }
}
