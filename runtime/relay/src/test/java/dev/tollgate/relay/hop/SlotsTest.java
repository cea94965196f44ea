package dev.tollgate.relay.hop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlotsTest {
    /** A read is its tenant's letter and its query's digit. The outcome is the place of the read that was stopped. */
    @ParameterizedTest
    @CsvSource({
        "a1 a1 a1, a1, taken",
        "a1 a1 a1 a1, a1, refused",
        "a1 a1 a1 a1, b1, 3",
        "a1 a1 a1 a1, a2, 3",
        "a1 a1 a2 b1, b1, 1",
        "a1 a2 a3 a4, b1, 0|1|2|3",
        "a1 a1 b1 b1, b1, refused",
        "a1 a1 b1 c1, b1, refused",
        "a1 a1 b1 b1, b2, 3",
        "a1 a2 a3 a4, a5, refused",
        "a1 b1 c1 d1, e1, refused"
    })
    void aFullNodeMakesRoomForWhoeverHasLess(String open, String asking, String outcome) {
        Slots slots = new Slots(4);
        List<String> stopped = new ArrayList<>();
        String[] reads = open.split(" ", -1);
        for (int place = 0; place < reads.length; place++) {
            String name = "" + place;
            assertThat(slots.tryTake(slot(reads[place], () -> stopped.add(name))))
                    .isTrue();
        }
        boolean taken = slots.tryTake(slot(asking, () -> stopped.add("itself")));

        assertThat(taken).isEqualTo(!outcome.equals("refused"));
        assertThat(String.join(" ", stopped)).matches(outcome.replaceAll("taken|refused", ""));
    }

    private static Slots.Slot slot(String read, Runnable stop) {
        return new Slots.Slot(new Slots.Owner(read.substring(0, 1), read), stop);
    }
}
