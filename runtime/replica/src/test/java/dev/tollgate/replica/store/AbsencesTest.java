package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AbsencesTest {
    private final Absences absences = new Absences();

    @Test
    void keepsAnIdUntilItIsDecided() {
        absences.addIf("new", id -> true);
        absences.addIf("old", id -> false);
        assertThat(absences.contains("new")).isTrue();
        assertThat(absences.contains("old")).isFalse();

        absences.remove("new");
        assertThat(absences.contains("new")).isFalse();
    }

    @Test
    void aDecisionDuringTheSearchWins() {
        absences.addIf("q", id -> {
            absences.remove(id);
            return true;
        });

        assertThat(absences.contains("q")).isFalse();
    }
}
