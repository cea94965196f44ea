package dev.tollgate.spark.files;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.plan.TableMetadataFiles;
import dev.tollgate.spark.settings.Settings;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.IOUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/**
 * Refuses {@code addArtifact} of a restricted file. Spark adds a copy of its own, and lets no extension see where that came from.
 * So the copy passes only if no restricted file could be its original.
 */
record Artifacts(Settings settings, Configuration conf) {
    private static final String CURE =
            " Tollgate does not see an artifact's path. Use addJar or addFile, which show it.";

    /** Those that Spark Connect's clients upload were not read by Spark, and those of a cloned session have passed. */
    static boolean isOneBeingAdded() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("addLocalArtifacts")));
    }

    /** A refused copy is deleted, or Spark would go on serving it, and take a second try for done. */
    void check(File copy) {
        try {
            for (Folder folder : settings.folders().residency().sources()) {
                if (!Residency.of(folder).allowsAll(settings.sites().keySet())) {
                    checkAround(new Path(folder.path()), copy);
                }
            }
        } catch (IOException | RuntimeException fault) {
            FileUtils.deleteQuietly(copy);
            throw fault instanceof PlacementException refusal
                    ? refusal
                    : new PlacementException(
                            copy.getName() + " cannot be compared with the restricted files: " + fault + "." + CURE,
                            fault);
        }
    }

    /** A table's metadata above a restricted partition holds its least and greatest values. */
    private void checkAround(Path folder, File copy) throws IOException {
        checkUnder(folder, copy);
        for (Path table = folder.getParent(); table != null; table = table.getParent()) {
            for (String name : TableMetadataFiles.DIRECTORIES) {
                Path log = new Path(table, name);
                if (settings.folders().enclosing(log).isPresent()) {
                    checkUnder(log, copy);
                }
            }
        }
    }

    private void checkUnder(Path folder, File copy) throws IOException {
        for (FileStatus entry : entries(folder)) {
            if (entry.isDirectory()) {
                checkUnder(entry.getPath(), copy);
            } else if (entry.getLen() == copy.length()) {
                compare(entry.getPath(), copy);
            }
        }
    }

    private FileStatus[] entries(Path folder) throws IOException {
        try {
            return folder.getFileSystem(conf).listStatus(folder);
        } catch (FileNotFoundException outOfSight) {
            return new FileStatus[0];
        }
    }

    /** The driver may not open a file whose rows may not reach its site, so there the length must do. */
    private void compare(Path file, File copy) throws IOException {
        Residency rows = settings.folders().residencyOfCopy(file);
        if (!rows.allowsAll(settings.sites().keySet()) && (!rows.allows(settings.home()) || areEqual(file, copy))) {
            throw new PlacementException(rows + " " + copy.getName() + " may be a copy of " + file + "." + CURE);
        }
    }

    private boolean areEqual(Path file, File copy) throws IOException {
        try (InputStream original = file.getFileSystem(conf).open(file);
                InputStream copied = new FileInputStream(copy)) {
            return IOUtils.contentEquals(original, copied);
        }
    }
}
