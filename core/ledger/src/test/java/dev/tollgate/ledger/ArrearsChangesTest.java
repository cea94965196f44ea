package dev.tollgate.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArrearsChangesTest {
    private static final RunTime NOW = new RunTime(0);

    @Test
    void theLeaderIsToldOnlyOfTheDebtsThatChanged() {
        Arrears arrears = new Arrears(List.of());
        IntStream.range(0, 1000).forEach(budget -> arrears.owe("b" + budget, 10, NOW));
        arrears.forgetChanges();
        assertThat(arrears.changes()).isEmpty();

        arrears.owe("b1", 5, NOW);
        arrears.pay("b2", 4, NOW);
        arrears.pay("b3", 10, NOW);
        assertThat(arrears.changes()).isEqualTo(Map.of("b1", 15L, "b2", 6L, "b3", 0L));
    }
}
