package dev.tollgate.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TermRequestTest {
    /** An owner lists lowered shares in a granted term. If that dropped its sign-overs, their loans would lapse in use. */
    @Test
    void otherPinsLeaveTheRestOfATermAsItWas() {
        List<TermRequest.Pin> pins = List.of(new TermRequest.Pin(6, 7, TermRequest.FOR_EVER));

        assertThat(term(List.of()).withPins(pins)).isEqualTo(term(pins));
    }

    private static TermRequest term(List<TermRequest.Pin> pins) {
        return new TermRequest(1, 2, 3, 4, 5, pins, 8L, List.of(9), Map.of(10, 11L), true);
    }
}
