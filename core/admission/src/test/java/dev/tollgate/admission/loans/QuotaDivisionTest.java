package dev.tollgate.admission.loans;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.loans.QuotaDivision.Claim;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuotaDivisionTest {
    /** Of four cells the last owns the quota, and only the third has used it. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "idle,                          0,   0,   0,  80, 80,  80, 80",
        "within its part,              40,  30,  30,  80, 80,  80, 80",
        "one cell gives way,          120, 100,   0,  40, 80, 120, 80",
        "the whole standing share,    160,   0,   0,  40, 40, 160, 80",
        "then the owner gives way,    160, 190,   0,  40, 40, 190, 50",
        "a past peak leaves an eighth,160, 320,   0,  10, 10, 290, 10",
        "a present need takes all,    160, 320, 320,   0,  0, 320,  0",
        "a shortage leaves none idle, 160, 330, 330,   0,  0,   0,  0"
    })
    void asFewCellsAsPossibleGiveWay(
            String name, long usual, long recent, long present, long first, long second, long user, long owner) {
        Claim idle = new Claim(false, 80, 0, 0, 0);
        List<Claim> claims =
                List.of(idle, idle, new Claim(false, 80, usual, recent, present), new Claim(true, 80, 0, 0, 0));
        assertThat(QuotaDivision.divide(320, claims)).containsExactly(first, second, user, owner);
    }
}
