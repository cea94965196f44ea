package dev.tollgate.spark.plan;

import java.io.File;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;

/**
 * Checks that this process cannot write a folder that has several copies, at its path or its primary. A program can write by any call or script, and the other
 * copies would keep the old files. The extension cannot see all such writes, so the host or the store must refuse them.
 */
public record ReadOnlyCopies(Folders folders, Configuration conf) {
    /** A folder that is {@code expected} here is checked even while it is missing, since what a program made there would be read. */
    public Stream<PathCheck> checks(Predicate<Folder> expected) {
        return folders.all().stream()
                .filter(Folder::hasCopies)
                .flatMap(folder -> folder.paths()
                        // A host need not have the primary, though it has a copy.
                        .map(path -> check(folder, path, path.equals(folder.path()) && expected.test(folder))));
    }

    private PathCheck check(Folder folder, String path, boolean expected) {
        String copies = path + " is kept at " + folder.sites()
                + ", and this process could change one copy without the others. ";
        return new PathCheck(
                path,
                "write " + path + ", which is kept at " + folder.sites(),
                expected,
                () -> (path.startsWith("file:") ? remedyForMounts(path, expected) : remedyForStore(path, expected))
                        .map(remedy -> copies + remedy));
    }

    /** Permissions are not enough. They do not bind root, an owner can change them, and each new file has its own. */
    private Optional<String> remedyForMounts(String folder, boolean expected) throws IOException {
        String root = real(folder);
        return Mounts.ofThisProcess()
                .writableIn(root)
                .filter(path -> !isInFolderOfOneCopy(path, root))
                .findFirst()
                .filter(writable -> expected || new File(root).exists())
                .map(writable -> "Mount " + writable + " read-only for Spark, as by mount --bind -o ro.");
    }

    /** An inner folder that has one copy may have a writable mount of its own. */
    private boolean isInFolderOfOneCopy(String path, String root) {
        return folders.all().stream()
                .filter(inner -> !inner.hasCopies() && inner.path().startsWith("file:"))
                .map(inner -> real(inner.path()))
                .anyMatch(inner -> path.startsWith(inner) && inner.startsWith(root) && !inner.equals(root));
    }

    /** S3 reports every path as writable, so only a write shows the truth. Spark's readers skip a file of this name. */
    private Optional<String> remedyForStore(String folder, boolean expected) throws IOException {
        Path probe = new Path(folder, "_tollgate-probe-" + UUID.randomUUID());
        FileSystem files = probe.getFileSystem(conf);
        try {
            if (!expected && !files.exists(probe.getParent())) {
                return Optional.empty();
            }
            files.create(probe).close();
        } catch (AccessControlException | AccessDeniedException | UnsupportedOperationException denied) {
            return Optional.empty();
        }
        String remedy = "Let Spark's user only read and list it.";
        try {
            files.delete(probe, false);
            return Optional.of(remedy);
        } catch (IOException leftBehind) {
            return Optional.of(remedy + " Delete " + probe + " too.");
        }
    }

    private static String real(String folder) {
        return RealPaths.lookUp(folder).path().substring("file:".length());
    }
}
