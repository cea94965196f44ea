package dev.tollgate.spark.run;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;

import dev.tollgate.spark.plan.Folders;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.Path;

/** Copies a model's folder. Hadoop would follow a local one's links, and so free the rows behind them, and would drop its modes. */
record ModelCopies(FileSystem files, Path model) {
    /** A copy of a hard link is a file of its own, which would lose the rules of its other names. */
    void checkHardLinks(Folders folders) throws IOException {
        if (!isLocal() || folders.residency().isAnywhere()) {
            return;
        }
        for (var entry : entries(local(model))) {
            if (Files.isRegularFile(entry, NOFOLLOW_LINKS)) {
                Path file = new Path(entry.toFile().toURI());
                folders.checkWrite(file, folders.residencyOfCopy(file));
            }
        }
    }

    void copyTo(File backup) throws IOException {
        if (isLocal()) {
            copy(local(model), backup.toPath());
        } else {
            check(FileUtil.copy(files, model, backup, false, files.getConf()));
        }
    }

    void copyTo(Path beside) throws IOException {
        if (isLocal()) {
            copy(local(model), local(beside));
        } else {
            check(FileUtil.copy(files, model, files, beside, false, files.getConf()));
        }
    }

    void copyFrom(File backup) throws IOException {
        if (isLocal()) {
            copy(backup.toPath(), local(model));
        } else {
            check(FileUtil.copy(backup, files, model, false, files.getConf()));
        }
    }

    private void check(boolean copied) throws IOException {
        if (!copied) {
            throw new IOException("Hadoop made no whole copy of " + model + ".");
        }
    }

    private boolean isLocal() {
        return "file".equals(model.toUri().getScheme());
    }

    private static java.nio.file.Path local(Path path) {
        return java.nio.file.Path.of(path.toUri().getPath());
    }

    private static void copy(java.nio.file.Path from, java.nio.file.Path to) throws IOException {
        FileUtils.createParentDirectories(to.toFile());
        for (var entry : entries(from)) {
            Files.copy(entry, to.resolve(from.relativize(entry)), COPY_ATTRIBUTES, NOFOLLOW_LINKS);
        }
    }

    private static List<java.nio.file.Path> entries(java.nio.file.Path top) throws IOException {
        try (Stream<java.nio.file.Path> all = Files.walk(top)) {
            return all.toList();
        } catch (UncheckedIOException fault) {
            throw fault.getCause();
        }
    }
}
