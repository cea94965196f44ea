package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.replica.Samples;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScrubTest {
    private static final int FILES = 2000;

    /** Each step lists the folder, so a step for each file would cost the square of their number. */
    @Test
    void damageInTheLastOfManyFilesIsFoundInFarFewerSteps(@TempDir Path root) throws IOException {
        DataFolder data = new DataFolder(root, Identity.of(Samples.charter(3), "eu"));
        Path folder = Files.createDirectories(data.checkpoints().resolve("1_10"));
        for (int file = 0; file < FILES; file++) {
            Files.write(folder.resolve(file + ".log"), new byte[1]);
        }
        Path last = Files.write(folder.resolve(Checkpoint.LEDGER), new byte[1]);
        Manifest.EMPTY.next(folder).write(folder);
        Files.write(last, new byte[] {1});
        Scrub scrub = new Scrub(data, new Checkpoints(data), 0);

        assertThatThrownBy(() -> {
                    for (int step = 0; step < FILES / 2; step++) {
                        scrub.step();
                    }
                })
                .isInstanceOf(DamagedFileException.class)
                .hasMessageContaining(Checkpoint.LEDGER);
    }
}
