package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.testing.KnownBug;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FileStampsTest {
    private static final int SIZE = 256 << 20;
    private static final FileTime LONG_AGO = FileTime.fromMillis(0);

    @Test
    @KnownBug("NEW67")
    void stampsAreNotSettledUntilTheWriteThatMadeThemHasEnded(@TempDir Path root) throws Exception {
        Path path = root.resolve("file");
        try (FileChannel file = open(path);
                FileChannel source = open(root.resolve("source"))) {
            file.write(ByteBuffer.wrap(new byte[] {1}), SIZE - 1);
            Files.setLastModifiedTime(path, LONG_AGO);
            // Zeros that take no heap, and are slow to come by.
            ByteBuffer zeros = source.map(FileChannel.MapMode.READ_WRITE, 0, SIZE);
            FutureTask<Integer> write = new FutureTask<>(() -> file.write(zeros));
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

    private static FileChannel open(Path path) throws Exception {
        return FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }
}
