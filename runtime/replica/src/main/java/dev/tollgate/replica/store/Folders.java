package dev.tollgate.replica.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.function.CheckedConsumer;

/** Work on whole folders. */
public final class Folders {
    private Folders() {}

    /** A checkpoint's own name for a file of the history goes when the checkpoint does. */
    static void deleteIfIn(Path workingFolder, Path file) throws IOException {
        if (file.startsWith(workingFolder)) {
            Files.delete(file);
        }
    }

    /** Sorted by name. Empty if the folder is missing. */
    public static List<Path> list(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.sorted().toList();
        }
    }

    /** Everything under the folder, and the folder itself, parents first. */
    static List<Path> walk(Path folder) throws IOException {
        try (Stream<Path> entries = Files.walk(folder)) {
            return entries.toList();
        } catch (UncheckedIOException fault) {
            throw fault.getCause();
        }
    }

    public static void delete(Path folder) throws IOException {
        if (Files.exists(folder)) {
            FileUtils.deleteFully(folder);
        }
    }

    public static void link(List<Path> files, Path folder) throws IOException {
        Files.createDirectories(folder);
        for (Path file : files) {
            Files.createLink(folder.resolve(file.getFileName()), file);
        }
    }

    public static void syncAll(Path folder) throws IOException {
        for (Path entry : walk(folder)) {
            sync(entry);
        }
    }

    public static void sync(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder)) {
            channel.force(true);
        }
    }

    /** Gives a finished file or folder its real name, in one step that survives a power loss. */
    static void publish(Path draft, Path target) throws IOException {
        syncAll(draft);
        Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
        sync(requireNonNull(target.toAbsolutePath().getParent()));
    }

    /** Gives a file new content, in one step that survives a power loss. */
    public static void replace(Path file, CheckedConsumer<Path, IOException> writer) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".draft");
        Files.deleteIfExists(draft);
        writer.accept(draft);
        publish(draft, file);
    }

    static boolean isLocked(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return channel.tryLock(0, Long.MAX_VALUE, true) == null;
        } catch (OverlappingFileLockException byThisProcess) {
            return true;
        }
    }

    /** Returns once another process has deleted the file, or the time is up. */
    static void awaitDeletion(Path file, Duration patience) throws InterruptedException {
        long start = System.nanoTime();
        while (Files.exists(file) && System.nanoTime() - start < patience.toNanos()) {
            Thread.sleep(50);
        }
    }
}
