package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.archive.GraceNotes;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GraceWaitTest {
    @ParameterizedTest
    @CsvSource({
        "60, 0, true, 0",
        "60, 0, false, 60",
        "60, 600, true, 540",
        "60, 600, false, 600",
        "86400, 600, true, 0",
        "86400, 0, false,"
    })
    void theNewGenerationWaitsForWhatTheCommandHasNotOutwaited(
            int graceS, int earlierLeasesS, boolean outwaited, @Nullable Integer waitS) {
        assertThat(GraceWait.leasesEndInS(new GraceNotes.Binding(graceS, earlierLeasesS), outwaited))
                .isEqualTo(waitS);
    }

    @Test
    void aFencedCellThatWasNeverBoundGetsTheLongestWait() {
        assertThat(GraceWait.leasesEndInS(null, false)).isNull();
    }
}
