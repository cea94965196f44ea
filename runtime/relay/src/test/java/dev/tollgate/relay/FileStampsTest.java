package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.nio.file.ExtendedOpenOption;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.testing.Needs;
import dev.tollgate.transport.ExposedFolder;
import dev.tollgate.transport.NodeConfig;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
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
        settleDuringAWrite(root, root);
    }

    /** The first write allocates the file, and so holds its lock alone. A flush may outlast a later one by chance. */
    @Test
    void stampsAreNotSettledUntilADirectWriteHasEnded(@TempDir Path root) throws Exception {
        for (int i = 0; i < 10; i++) {
            settleDuringAWrite(root, root, ExtendedOpenOption.DIRECT);
        }
    }

    /** The mount is in a namespace of its own, which lasts until that process's input ends. */
    @Test
    void stampsAreNotSettledDuringAWriteBehindAReadOnlyMount(@TempDir Path root) throws Exception {
        String script = "mount --bind -o ro \"$0\" \"$0\" && echo mounted && exec cat";
        Process mount = new ProcessBuilder("unshare", "-rm", "sh", "-c", script, root.toString()).start();
        try (BufferedReader said = mount.inputReader()) {
            Needs.require("mounted".equals(said.readLine()), "No mount namespace can be made");
            Path readOnly = Path.of("/proc/" + mount.pid() + "/root" + root);
            for (int i = 0; i < 10; i++) {
                settleDuringAWrite(root, readOnly, ExtendedOpenOption.DIRECT);
            }
        } finally {
            mount.destroy();
        }
    }

    @Test
    void settlingChangesNothing(@TempDir Path root) throws Exception {
        Path path = Files.writeString(root.resolve("file"), "rows");
        Needs.require(Files.getFileStore(path).supportsFileAttributeView("user"), "Files have no user attributes");
        Files.setAttribute(path, "user:kept", new byte[] {1});
        FileStamps before = FileStamps.of(path);

        assertThat(FileStamps.settled(path)).isEqualTo(before);
        assertThat(FileStamps.of(path)).isEqualTo(before);
        assertThat(Files.readAttributes(path, "user:*")).containsOnlyKeys("kept");
    }

    /** Each writer that opens the file while the relay has its lease sends this process a signal. */
    @Test
    void aWriterThatMeetsTheLeaseHarmsNeitherSide(@TempDir Path root) throws Exception {
        Path path = Files.writeString(root.resolve("file"), "rows");
        FutureTask<Boolean> writer = new FutureTask<>(() -> {
            for (int i = 0; i < 20_000; i++) {
                open(path).close();
            }
            return true;
        });
        new Thread(writer).start();
        while (!writer.isDone()) {
            Writers.have(path);
        }
        assertThat(writer.get()).isTrue();
        assertThat(Writers.have(path)).isFalse();
    }

    @Test
    void anotherUsersFileIsRefusedUnlessTheRelayHasCapLease(@TempDir Path root) throws Exception {
        Path path = Files.writeString(root.resolve("file"), "rows");
        Needs.require(Files.getAttribute(path, "unix:uid").equals(0), "Only root can give a file away");
        Files.setAttribute(path, "unix:uid", 65_000);

        assertThat(settleWith("-all", path)).contains("CAP_LEASE");
        assertThat(settleWith("-all,+lease", path)).isEqualTo("settled");
        assertThat(settleWith("-all,+setuid", path)).isEqualTo("settled");
    }

    @Test
    void aRelayThatMayNotAskAboutItsFilesIsNotHealthy(@TempDir Path root) throws Exception {
        Path path =
                Files.writeString(Files.createDirectory(root.resolve("table")).resolve("file"), "rows");
        Needs.require(Files.getAttribute(path, "unix:uid").equals(0), "Only root can give a file away");
        Files.setAttribute(path, "unix:uid", 65_000);

        assertThat(firstLineOf(Start.class, "-all", root.toString())).contains("CAP_LEASE");
        assertThat(firstLineOf(Start.class, "-all,+lease", root.toString())).isEqualTo("[]");
    }

    @Test
    void aRelayThatCannotLoadItsLibrarySaysSoAtItsStart(@TempDir Path root) throws Exception {
        Needs.require(Files.getAttribute(root, "unix:uid").equals(0), "Only root can limit capabilities");
        assertThat(firstLineOf(Start.class, "-all", root.toString(), "jna.nounpack", "jna.nosys"))
                .contains("noexec");
    }

    @Test
    void aBucketNeedsNoLibrary() throws Exception {
        Needs.require(System.getProperty("user.name").equals("root"), "Only root can limit capabilities");
        assertThat(firstLineOf(StartWithBucket.class, "-all")).isEqualTo("started");
    }

    private static String settleWith(String capabilities, Path path) throws Exception {
        return firstLineOf(Settle.class, capabilities, path.toString());
    }

    private static String firstLineOf(Class<?> program, String capabilities, String... words) throws Exception {
        String java = ProcessHandle.current().info().command().orElseThrow();
        String classes = System.getProperty("java.class.path");
        List<String> command = new ArrayList<>(List.of(
                "setpriv",
                "--inh-caps=-all",
                "--bounding-set=" + capabilities,
                java,
                "-cp",
                classes,
                program.getName()));
        command.addAll(List.of(words));
        Process relay = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (BufferedReader said = relay.inputReader()) {
            return said.readLine();
        }
    }

    /** Checks a folder as a relay's start and its health do, with the properties that follow it set. */
    static final class Start {
        private Start() {}

        public static void main(String[] words) throws Exception {
            List.of(words).subList(1, words.length).forEach(property -> System.setProperty(property, "true"));
            List<ExposedFolder> folders = List.of(new ExposedFolder("d", "a", words[0], null, null));
            try {
                ExposedFolders.checkAtStart(
                        folders, new NodeConfig.Listen("127.0.0.1:1", "127.0.0.1:2", null, "127.0.0.1:3"));
                System.out.println(new ExposedFolders(folders).faults());
            } catch (InvalidInputException refusal) {
                System.out.println(refusal.getMessage());
            }
        }
    }

    /** Checks a bucket as a relay's start does, where no native library can be loaded. */
    static final class StartWithBucket {
        private StartWithBucket() {}

        public static void main(String[] words) {
            List.of("jna.nounpack", "jna.nosys").forEach(property -> System.setProperty(property, "true"));
            String url = "s3://lake?endpoint=http://127.0.0.1:1&region=r";
            ExposedFolders.checkAtStart(
                    List.of(new ExposedFolder("d", "a", url, null, null, null, "/keys")),
                    new NodeConfig.Listen("127.0.0.1:1", "127.0.0.1:2", null, "127.0.0.1:3"));
            System.out.println("started");
        }
    }

    /** Settles the file that it is given, and says how that went. */
    static final class Settle {
        private Settle() {}

        public static void main(String[] words) throws Exception {
            try {
                FileStamps.settled(Path.of(words[0]));
                System.out.println("settled");
            } catch (ReadRefusal refusal) {
                System.out.println(refusal.getMessage());
            }
        }
    }

    /** The file is written in {@code root}, which the relay sees as {@code exposed}. */
    private static void settleDuringAWrite(Path root, Path exposed, OpenOption... writing) throws Exception {
        Path path = root.resolve("file");
        Files.deleteIfExists(root.resolve("source"));
        try (FileChannel file = open(path)) {
            file.write(ByteBuffer.wrap(new byte[] {1}), SIZE - 1);
            file.force(false);
        }
        Files.setLastModifiedTime(path, LONG_AGO);
        try (FileChannel file = FileChannel.open(path);
                FileChannel source = open(root.resolve("source"))) {
            // Zeros that take no heap, and are slow to come by.
            ByteBuffer zeros = source.map(FileChannel.MapMode.READ_WRITE, 0, SIZE);
            FutureTask<Integer> write = new FutureTask<>(() -> {
                try (FileChannel writer = open(path, writing)) {
                    return writer.write(zeros);
                }
            });
            new Thread(write).start();
            while (Files.getLastModifiedTime(path).equals(LONG_AGO)) {
                Thread.onSpinWait();
            }

            while (!settles(exposed.resolve("file"))) {
                Thread.onSpinWait();
            }
            ByteBuffer last = ByteBuffer.allocate(1);
            file.read(last, SIZE - 1);
            assertThat(write.get()).isEqualTo(SIZE);
            assertThat(last.get(0)).isZero();
        }
    }

    private static boolean settles(Path file) throws IOException, InterruptedException {
        try {
            FileStamps.settled(file);
            return true;
        } catch (ReadRefusal refusal) {
            assertThat(refusal).hasMessageContaining("open for writing");
            return false;
        }
    }

    private static FileChannel open(Path path, OpenOption... more) throws Exception {
        Set<OpenOption> options = new HashSet<>(List.of(more));
        options.addAll(List.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE));
        return FileChannel.open(path, options);
    }
}
