package dev.tollgate.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.DateCorrection;
import dev.tollgate.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventDatesTest {
    private static final long HOUR = 3_600_000;

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 2", "3, 0", "3, 2"})
    void anOutageMovesNoEventThatALeaderWithAWrongDateHadProven(int outageH, int nextLeadersErrorH) {
        EventDates dates = EventDates.NONE
                .opened(5, 2 * HOUR, true)
                .opened(9, (outageH + nextLeadersErrorH) * HOUR, true)
                .moved(9, outageH * HOUR, true);

        assertThat(dates.corrections()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0", "2"})
    void norDoesAPauseOfTheLeader(int errorH) {
        assertThat(EventDates.NONE
                        .opened(5, errorH * HOUR, true)
                        .moved(9, HOUR, true)
                        .corrections())
                .isEmpty();
    }

    @Test
    void aDateThatIsFoundInTwoStepsCorrectsEachEventByWhatItLacked() {
        EventDates dates = EventDates.NONE
                .opened(5, 36 * HOUR, true)
                .moved(7, 24 * HOUR, true)
                .moved(9, 12 * HOUR, true);

        assertThat(dates.corrections())
                .containsExactly(new DateCorrection(7, 9, 12 * HOUR), new DateCorrection(5, 7, 36 * HOUR));
    }

    @Test
    void aFounderThatWasBehindIsCorrectedToo() {
        assertThat(EventDates.NONE.opened(0, 0, false).moved(3, HOUR, false).corrections())
                .containsExactly(new DateCorrection(0, 3, HOUR));
    }

    @Test
    @KnownBug("NEW2310")
    void anOutageIsCorrectedThoughTheNextLeadersDateIsWrong() {
        assertThat(EventDates.NONE
                        .opened(5, 38 * HOUR, true)
                        .moved(9, 36 * HOUR, true)
                        .corrections())
                .isNotEmpty();
    }
}
