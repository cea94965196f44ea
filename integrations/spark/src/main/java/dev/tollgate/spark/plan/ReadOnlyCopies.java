package dev.tollgate.spark.plan;

import dev.tollgate.spark.PlacementException;
import java.io.File;
import java.io.IOException;
import java.net.UnknownHostException;
import java.nio.file.AccessDeniedException;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;

/**
 * Checks that this process cannot write a folder that has several copies. A program can write by any call or script, and the other
 * copies would keep the old files. The extension cannot see all such writes, so the host or the store must refuse them.
 */
public record ReadOnlyCopies(Folders folders, Configuration conf) {
    /** A folder that is {@code expected} here is checked even while it is missing, since what a program made there would be read. */
    public void check(Predicate<Folder> expected) {
        for (Folder folder : folders.all().stream().filter(Folder::hasCopies).toList()) {
            try {
                if (folder.path().startsWith("file:")) {
                    checkMounts(folder, expected.test(folder));
                } else {
                    checkStore(folder, expected.test(folder));
                }
            } catch (IOException | IllegalArgumentException fault) {
                if (expected.test(folder) || ExceptionUtils.indexOfType(fault, UnknownHostException.class) < 0) {
                    throw new PlacementException(
                            "Tollgate cannot tell whether this process could write " + folder.path()
                                    + ", which is kept at " + folder.sites() + ". Mend this, and start again: " + fault,
                            fault);
                }
            }
        }
    }

    /** Permissions are not enough. They do not bind root, an owner can change them, and each new file has its own. */
    private void checkMounts(Folder folder, boolean expected) throws IOException {
        String root = real(folder);
        Optional<String> writable = Mounts.ofThisProcess()
                .writableIn(root)
                .filter(path -> !isInFolderOfOneCopy(path, root))
                .findFirst();
        if (writable.isPresent() && (expected || new File(root).exists())) {
            throw refusal(folder, "Mount " + writable.get() + " read-only for Spark, as by mount --bind -o ro.");
        }
    }

    /** An inner folder that has one copy may have a writable mount of its own. */
    private boolean isInFolderOfOneCopy(String path, String root) {
        return folders.all().stream()
                .filter(inner -> !inner.hasCopies() && inner.path().startsWith("file:"))
                .map(ReadOnlyCopies::real)
                .anyMatch(inner -> path.startsWith(inner) && inner.startsWith(root) && !inner.equals(root));
    }

    /** S3 reports every path as writable, so only a write shows the truth. Spark's readers skip a file of this name. */
    private void checkStore(Folder folder, boolean expected) throws IOException {
        Path probe = new Path(folder.path(), "_tollgate-probe-" + UUID.randomUUID());
        FileSystem files = probe.getFileSystem(conf);
        try {
            if (!expected && !files.exists(probe.getParent())) {
                return;
            }
            files.create(probe).close();
        } catch (AccessControlException | AccessDeniedException | UnsupportedOperationException denied) {
            return;
        }
        PlacementException refusal = refusal(folder, "Let Spark's user only read and list it.");
        try {
            files.delete(probe, false);
        } catch (IOException leftBehind) {
            refusal.addSuppressed(leftBehind);
        }
        throw refusal;
    }

    private static String real(Folder folder) {
        return RealPaths.lookUp(folder.path()).path().substring("file:".length());
    }

    private static PlacementException refusal(Folder folder, String remedy) {
        return new PlacementException(folder.path() + " is kept at " + folder.sites()
                + ", and this process could change one copy without the others. " + remedy);
    }
}
