package dev.tollgate.replica.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SavedGraceTest {
    @ParameterizedTest
    @CsvSource({
        "ours, first, 1030, 5030, 70",
        "ours, first, 1030, 0, 70",
        "ours, first, 1030, 5060, 40",
        "ours, first, 1200, 5200, 0",
        "ours, first, 999, 5030, 0",
        "ours, second, 1030, 5030, 0",
        "another, first, 1030, 5030, 0"
    })
    void itCountsOnlyInItsOwnBootAndGenerationAndByTheFasterClock(
            String generation, String boot, long uptimeMs, long dateMs, long leftMs) {
        SavedGrace saved = new SavedGrace("ours", "first", 1000, 5000, 100);

        assertThat(saved.leftAt(new SavedGrace(generation, boot, uptimeMs, dateMs, 0)))
                .isEqualTo(leftMs);
    }

    @Test
    void aFileThatAPowerLossHasEmptiedOrTornGivesNothing(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("grace.json");
        SavedGrace.save(file, "ours", () -> 86_400_000);
        assertThat(SavedGrace.leftMs(file, "ours")).isBetween(86_000_000L, 86_400_000L);

        String whole = Files.readString(file).strip();
        for (int length = 0; length < whole.length(); length++) {
            Files.writeString(file, whole.substring(0, length));
            assertThat(SavedGrace.leftMs(file, "ours")).isZero();
        }
    }
}
