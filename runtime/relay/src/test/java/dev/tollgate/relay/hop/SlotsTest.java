package dev.tollgate.relay.hop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlotsTest {
    /** A read is its tenant's letter and its query's digit, in capitals if it has no floor. The digit is also its rank. The outcome is the place of the read that was stopped. */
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
        "a1 b1 c1 d1, e1, refused",
        "a1 A2 A4 A3, a5, 2",
        "a1 b1 c1 D1, e1, 3",
        "a1 a1 a1 a1, B1, refused",
        "a1 a1 a1 B1, C1, refused",
        "a1 a1 B1 B1, C1, 3",
        "A1 A1 A1 A1, A2, 3"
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
        String query = read.toLowerCase(Locale.ROOT);
        return new Slots.Slot(new Slots.Owner(query.substring(0, 1), query, query.equals(read), read.charAt(1)), stop);
    }
}
