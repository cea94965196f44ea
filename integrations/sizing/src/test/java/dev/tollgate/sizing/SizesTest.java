package dev.tollgate.sizing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SizesTest {
    private final Sizes sizes = new Sizes(null);

    @Test
    void aRunScalesToAnotherInputOfTheSameShapeOnly() {
        sizes.learn("a", 10, new Usage(100, 20, 1));
        assertThat(sizes.estimate("a", 20)).isEqualTo(new Usage(200, 40, 2));
        assertThat(sizes.estimate("b", 10)).isNull();
    }

    @Test
    void oneSlowRunMovesNoTimeButRaisesTheBytes() {
        sizes.learn("a", 1, new Usage(10, 2, 1));
        sizes.learn("a", 1, new Usage(900, 300, 3));
        sizes.learn("a", 1, new Usage(10, 2, 1));
        assertThat(sizes.estimate("a", 1)).isEqualTo(new Usage(10, 2, 3));
    }

    @Test
    void theNewestRunsOfTheNearestSizeCount() {
        for (int i = 0; i < 5; i++) {
            sizes.learn("a", 1, new Usage(1, 1, 1));
        }
        for (int i = 0; i < 5; i++) {
            sizes.learn("a", 1, new Usage(7, 7, 0));
            sizes.learn("a", 1000, new Usage(50, 50, 0));
        }
        assertThat(sizes.estimate("a", 1)).isEqualTo(new Usage(7, 7, 0));
        assertThat(sizes.estimate("a", 1000)).isEqualTo(new Usage(50, 50, 0));
    }

    @Test
    void nonsenseTeachesNothing() {
        sizes.learn("a", 1, new Usage(Double.NaN, 1, 1));
        sizes.learn("a", 1, new Usage(1, -1, 1));
        sizes.learn("a", Double.POSITIVE_INFINITY, new Usage(1, 1, 1));
        assertThat(sizes.estimate("a", 1)).isNull();
    }

    @Test
    void theNextProcessReadsTheFilePastATornLineAndShortensIt(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("sizes");
        Sizes first = new Sizes(file);
        for (int i = 1; i <= 100; i++) {
            first.learn("a", 1, new Usage(i, 1e-9, 0));
        }
        Files.writeString(file, Files.readAllLines(file).get(0).substring(0, 45), StandardOpenOption.APPEND);
        assertThat(new Sizes(file).estimate("a", 1)).isEqualTo(first.estimate("a", 1));
        assertThat(Files.readAllLines(file)).hasSize(16);
        assertThat(new Sizes(file).estimate("a", 1)).isEqualTo(first.estimate("a", 1));
    }
}
