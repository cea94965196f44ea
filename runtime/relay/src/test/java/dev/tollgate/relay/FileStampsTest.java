package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.nio.file.ExtendedOpenOption;
import dev.tollgate.testing.KnownBug;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FileStampsTest {
    private static final int SIZE = 256 << 20;
    private static final FileTime LONG_AGO = FileTime.fromMillis(0);

    @Test
    void stampsAreNotSettledUntilTheWriteThatMadeThemHasEnded(@TempDir Path root) throws Exception {
        settleDuringAWrite(root);
    }

    /** The first write allocates the file, and so holds its lock alone. A flush may outlast a later one by chance. */
    @Test
    @KnownBug("NEW140")
    void norUntilADirectWriteHasEnded(@TempDir Path root) throws Exception {
        for (int i = 0; i < 10; i++) {
            settleDuringAWrite(root, ExtendedOpenOption.DIRECT);
            Files.delete(root.resolve("source"));
        }
    }

    private static void settleDuringAWrite(Path root, OpenOption... writing) throws Exception {
        Path path = root.resolve("file");
        try (FileChannel file = open(path);
                FileChannel writer = open(path, writing);
                FileChannel source = open(root.resolve("source"))) {
            file.write(ByteBuffer.wrap(new byte[] {1}), SIZE - 1);
            file.force(false);
            Files.setLastModifiedTime(path, LONG_AGO);
            // Zeros that take no heap, and are slow to come by.
            ByteBuffer zeros = source.map(FileChannel.MapMode.READ_WRITE, 0, SIZE);
            FutureTask<Integer> write = new FutureTask<>(() -> writer.write(zeros));
            new Thread(write).start();
            while (Files.getLastModifiedTime(path).equals(LONG_AGO)) {
                Thread.onSpinWait();
            }

            FileStamps.settled(path);
            ByteBuffer last = ByteBuffer.allocate(1);
            file.read(last, SIZE - 1);
            assertThat(write.get()).isEqualTo(SIZE);
            assertThat(last.get(0)).isZero();
        }
    }

    private static FileChannel open(Path path, OpenOption... more) throws Exception {
        Set<OpenOption> options = new HashSet<>(List.of(more));
        options.addAll(List.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE));
        return FileChannel.open(path, options);
    }
}
