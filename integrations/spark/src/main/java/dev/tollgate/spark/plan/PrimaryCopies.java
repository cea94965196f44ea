package dev.tollgate.spark.plan;

import static java.util.Objects.requireNonNull;

import dev.tollgate.spark.PlacementException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.GlobExpander;
import org.apache.hadoop.fs.Path;
import org.apache.spark.deploy.SparkHadoopUtil;
import org.apache.spark.util.HadoopFSUtils;
import org.apache.spark.util.ThreadUtils;

/**
 * Compares the driver's copy of a folder with its primary. A copy that lags looks like a table with fewer rows, and the other
 * sites' copies are compared only with what the driver listed. A folder whose path leads to its primary costs nothing here.
 */
record PrimaryCopies(Folders folders, Configuration conf) {
    /** They wait for the file system, and need little processor time. */
    private static final int THREADS = 32;

    private record Version(long bytes, long modifiedMs) {
        static Version of(FileStatus file) {
            return new Version(file.getLen(), file.getModificationTime());
        }
    }

    /** For a list that Spark made of those paths and patterns. It may be older than the driver's copy. */
    void checkListed(List<Path> roots, List<Path> patterns, Collection<FileStatus> listed) {
        secondaries().forEach(folder -> {
            List<Path> parts = Stream.concat(
                            partsOf(folder, roots), patterns.stream().flatMap(pattern -> matches(folder, pattern)))
                    .distinct()
                    .toList();
            compare(
                    folder,
                    parts,
                    listed.stream()
                            .filter(file -> holds(folder, file.getPath()))
                            .collect(Collectors.toMap(file -> Folder.normal(file.getPath()), Version::of)));
        });
    }

    /** For files and folders of which Spark keeps no list. */
    void checkNow(List<Path> paths) {
        secondaries().forEach(folder -> {
            List<Path> parts = partsOf(folder, paths).toList();
            compare(folder, parts, list(folder, parts, path -> path));
        });
    }

    private Stream<Folder> secondaries() {
        return folders.all().stream().filter(Folder::isSecondary);
    }

    private void compare(Folder folder, List<Path> parts, Map<String, Version> own) {
        if (parts.isEmpty()) {
            return;
        }
        Map<String, Version> primary =
                list(folder, parts.stream().map(folder::inPrimary).toList(), folder::fromPrimary);
        if (primary.isEmpty()
                && entries(new Path(requireNonNull(folder.primary()))).isEmpty()) {
            throw new PlacementException("The driver sees nothing in " + folder.primary() + ", the primary copy of "
                    + folder.name() + ", so it cannot tell whether its own copy lags. Mount it at " + folders.home()
                    + ". If it is truly empty, put a file named _SUCCESS in it.");
        }
        Stream.concat(primary.keySet().stream(), own.keySet().stream())
                .filter(file -> !Objects.equals(primary.get(file), own.get(file)))
                .findFirst()
                .ifPresent(file -> {
                    throw new PlacementException("The driver's list of " + folder.name() + " differs from its primary"
                            + " copy, " + folder.primary() + ", at " + StringUtils.chop(file) + ". Bring the copy up to"
                            + " date, as rsync -ac --delete does, and then make any view or DataFrame again.");
                });
    }

    private Stream<Path> partsOf(Folder folder, List<Path> paths) {
        return paths.stream()
                .map(path -> folder.path().startsWith(Folder.normal(path)) ? new Path(folder.path()) : path)
                .filter(path -> holds(folder, path));
    }

    /** What a pattern matches in the primary, by its paths in the driver's copy. */
    private Stream<Path> matches(Folder folder, Path pattern) {
        int depth = StringUtils.split(folder.path(), '/').length;
        return Failable.get(() -> GlobExpander.expand(Folder.normal(pattern))).stream()
                .filter(alternative -> Folders.mayOverlap(alternative, folder))
                .map(alternative -> Stream.of(StringUtils.split(alternative, '/'))
                        .skip(depth)
                        .collect(Collectors.joining("/")))
                .map(rest -> new Path(folder.primary() + rest))
                .flatMap(glob ->
                        Scala.list(SparkHadoopUtil.get().globPath(Failable.get(() -> glob.getFileSystem(conf)), glob))
                                .stream())
                .map(folder::fromPrimary)
                .filter(path -> holds(folder, path));
    }

    /** The files that Spark's readers would list, by their paths in the driver's copy. */
    private Map<String, Version> list(Folder folder, List<Path> tops, UnaryOperator<Path> toOwn) {
        Map<String, Version> files = new TreeMap<>();
        List<Path> level = tops;
        while (!level.isEmpty()) {
            List<List<FileStatus>> listed =
                    Scala.list(ThreadUtils.parmap(Scala.seq(level), "tollgate-primary", THREADS, this::entries));
            level = new ArrayList<>();
            for (FileStatus entry : listed.stream().flatMap(List::stream).toList()) {
                Path own = toOwn.apply(entry.getPath());
                if (HadoopFSUtils.shouldFilterOutPathName(own.getName()) || !holds(folder, own)) {
                    continue;
                }
                if (entry.isDirectory()) {
                    level.add(entry.getPath());
                } else {
                    files.put(Folder.normal(own), Version.of(entry));
                }
            }
        }
        return files;
    }

    private List<FileStatus> entries(Path path) {
        try {
            return List.of(path.getFileSystem(conf).listStatus(path));
        } catch (FileNotFoundException missing) {
            return List.of();
        } catch (IOException fault) {
            throw new PlacementException(
                    "The driver cannot list " + path + ", so it cannot tell whether its own copy lags: " + fault,
                    fault);
        }
    }

    /** An inner folder has copies and a primary of its own. */
    private boolean holds(Folder folder, Path path) {
        return folders.enclosing(path).filter(folder::equals).isPresent();
    }
}
