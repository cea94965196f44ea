package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TermsTest {
    /** Known from index 10: term 2 up to 19, led by process 21, and term 5 since, led by process 51. */
    private static final Terms TERMS = Terms.NONE
            .with(new Position(2, 10), 21)
            .with(new Position(2, 19), 21)
            .with(new Position(5, 20), Terms.NO_STAMP)
            .with(new Position(5, 21), 51);

    @ParameterizedTest
    @CsvSource({
        "2, 15, 21, false",
        "2, 5, 21, false",
        "1, 5, 11, false",
        "5, 20, 0, false",
        "5, 99, 51, false",
        "6, 99, 61, false",
        "2, 15, 23, true",
        "2, 5, 23, true",
        "5, 99, 53, true",
        "2, 20, 21, true",
        "3, 15, 31, true",
        "5, 19, 0, true"
    })
    void onlyAnotherHistoryIsContradicted(long term, long index, long stamp, boolean contradicted) {
        assertThat(TERMS.contradict(new Position(term, index), stamp)).isEqualTo(contradicted);
    }
}
