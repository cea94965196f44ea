package dev.tollgate.spark.plan;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.security.AccessControlException;

/**
 * Checks that this process cannot read a folder whose rows may not reach its site. A UDF or a script can open any file that its
 * process can, and the extension sees no such read, so the host or the store must refuse it. The check reads no file's bytes.
 *
 * @param sites those that this process's host belongs to. With none, every restricted folder is forbidden.
 */
public record ForbiddenFolders(Folders folders, Configuration conf, List<String> sites) {
    public Stream<PathCheck> checks() {
        return folders.all().stream()
                .filter(folder -> !mayHave(Residency.of(folder)))
                .flatMap(folder -> folder.paths()
                        .map(path -> new PathCheck(
                                path,
                                "read " + path + ", which is restricted",
                                false,
                                () -> breach(Residency.of(folder), new Path(path)))));
    }

    private boolean mayHave(Residency rows) {
        return rows.isAnywhere() || (!sites.isEmpty() && rows.allowsAll(sites));
    }

    private Optional<String> breach(Residency rows, Path top) throws IOException {
        // Files' names hold the values of partition columns, which may leave as a group's keys may.
        boolean mayList = mayHave(rows.ofAggregates());
        try {
            FileSystem files = top.getFileSystem(conf);
            if (mayList && canOpenFirst(files, top).orElse(false)) {
                return refusal(
                        rows, "read " + top + ". Let the driver only list it, and hide it from executors there.");
            }
            if (!mayList && files.listStatusIterator(top).hasNext()) {
                return refusal(rows, "see into " + top + ". Unmount it there, or take away Spark's right to it.");
            }
        } catch (FileNotFoundException | AccessControlException | AccessDeniedException closed) {
            // That is as it should be.
        }
        return Optional.empty();
    }

    /** Empty if there is no file of rows. Iceberg's metadata counts as aggregates, and the driver must read it. */
    private Optional<Boolean> canOpenFirst(FileSystem files, Path folder) throws IOException {
        try {
            RemoteIterator<FileStatus> entries = files.listStatusIterator(folder);
            while (entries.hasNext()) {
                FileStatus entry = entries.next();
                if (!entry.getPath().getName().matches("[._][^=]*|metadata")) {
                    Optional<Boolean> opened = entry.isDirectory()
                            ? canOpenFirst(files, entry.getPath())
                            : Optional.of(canOpen(files, entry.getPath()));
                    if (opened.isPresent()) {
                        return opened;
                    }
                }
            }
        } catch (FileNotFoundException | AccessControlException | AccessDeniedException closed) {
            // The next folder may be open.
        }
        return Optional.empty();
    }

    /** Hadoop's local file system reports a denial as a missing file, and reads a checksum as it opens one. */
    private static boolean canOpen(FileSystem files, Path file) throws IOException {
        if (Folder.normal(file).startsWith("file:")) {
            return Files.isReadable(RealPaths.local(file));
        }
        try {
            files.open(file).close();
            return true;
        } catch (AccessControlException | AccessDeniedException denied) {
            return false;
        }
    }

    private Optional<String> refusal(Residency rows, String what) {
        return Optional.of(rows + " This process is at " + (sites.isEmpty() ? "no known site" : sites)
                + ", and a program's own code could " + what);
    }
}
