package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.nio.file.ExtendedOpenOption;
import dev.tollgate.testing.KnownBug;
import java.io.BufferedReader;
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
        settleDuringAWrite(root, root, root);
    }

    /** The first write allocates the file, and so holds its lock alone. A flush may outlast a later one by chance. */
    @Test
    void norUntilADirectWriteHasEnded(@TempDir Path root) throws Exception {
        for (int i = 0; i < 10; i++) {
            settleDuringAWrite(root, root, root, ExtendedOpenOption.DIRECT);
        }
    }

    @Test
    void norOnATmpfs(@TempDir Path root, @TempDir(factory = ChangingFilesTest.InMemory.class) Path memory)
            throws Exception {
        assumeTrue(Files.getFileStore(memory).getUsableSpace() > 2L * SIZE);
        settleDuringAWrite(root, memory, memory);
    }

    /** The mount is in a namespace of its own, which lasts until that process's input ends. */
    @Test
    @KnownBug("NEW200")
    void norThroughAReadOnlyMount(@TempDir Path root) throws Exception {
        String script = "mount --bind -o ro \"$0\" \"$0\" && echo mounted && exec cat";
        Process mount = new ProcessBuilder("unshare", "-rm", "sh", "-c", script, root.toString()).start();
        try (BufferedReader said = mount.inputReader()) {
            assumeTrue("mounted".equals(said.readLine()));
            Path readOnly = Path.of("/proc/" + mount.pid() + "/root" + root);
            for (int i = 0; i < 10; i++) {
                settleDuringAWrite(root, root, readOnly, ExtendedOpenOption.DIRECT);
            }
        } finally {
            mount.destroy();
        }
    }

    @Test
    void settlingChangesNothing(@TempDir Path root) throws Exception {
        Path path = Files.writeString(root.resolve("file"), "rows");
        assumeTrue(Files.getFileStore(path).supportsFileAttributeView("user"));
        Files.setAttribute(path, "user:kept", new byte[] {1});
        FileStamps before = FileStamps.of(path);

        assertThat(FileStamps.settled(path, FileStamps.fileSystemOf(path))).isEqualTo(before);
        assertThat(FileStamps.of(path)).isEqualTo(before);
        assertThat(Files.readAttributes(path, "user:*")).containsOnlyKeys("kept");
    }

    /** The file is written in {@code folder}, which the relay sees as {@code exposed}. */
    private static void settleDuringAWrite(Path root, Path folder, Path exposed, OpenOption... writing)
            throws Exception {
        Path path = folder.resolve("file");
        Files.deleteIfExists(root.resolve("source"));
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

            FileStamps.settled(exposed.resolve("file"), FileStamps.fileSystemOf(path));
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
