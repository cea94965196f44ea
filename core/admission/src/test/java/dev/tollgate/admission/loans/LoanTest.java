package dev.tollgate.admission.loans;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoanTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
        # contact, cover, state,     new work, follows need
        HEARD,     SHORT, UNSECURED, false,    true
        HEARD,     FRESH, OPEN,      true,     true
        QUIET,     FRESH, SILENT,    true,     false
        QUIET,     SHORT, FROZEN,    false,    false
        LOST,      FRESH, FROZEN,    false,    false
        LOST,      SHORT, FROZEN,    false,    false
        HEARD,     OVER,  LAPSED,    false,    false
        QUIET,     OVER,  LAPSED,    false,    false
        LOST,      OVER,  LAPSED,    false,    false
        FENCED,    FRESH, FENCED,    false,    false
        FENCED,    SHORT, FENCED,    false,    false
        FENCED,    OVER,  FENCED,    false,    false
        """)
    void theStateFollowsFromTheContactAndTheCover(
            Loan.Contact contact, Loan.Cover cover, Loan.State state, boolean takesNewWork, boolean followsNeed) {
        assertThat(Loan.State.of(contact, cover)).isEqualTo(state);
        assertThat(List.of(state.takesNewWork(), state.followsNeed())).containsExactly(takesNewWork, followsNeed);
    }

    @ParameterizedTest
    @CsvSource({"2, 200, 100", "3, 200, 2", "3, 1000, 10", "3, 3, 1", "4, 200, 50", "10, 200, 20"})
    void theOwnerOfAQuotaKeepsAShare(int cells, long quotaCores, long keptCores) {
        assertThat(StandingLoans.leastKept(quotaCores * 1000, cells)).isEqualTo(keptCores * 1000);
    }
}
