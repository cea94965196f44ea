package dev.tollgate.spark.relay;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Copy;
import dev.tollgate.spark.plan.DeletionVector;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.plan.Shard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.util.ThreadUtils;
import org.jspecify.annotations.Nullable;
import scala.util.Try;

/**
 * Finds the digest of what the driver listed, in a folder that has several copies. The driver cannot read the files itself,
 * since its mount may lead to another site, so it asks the relay of the site whose copy it sees.
 *
 * @param relays each site's, at the {@linkplain RelayClient#copies copies} of a query that holds a lease
 * @param reader the site that will read the files. It is known to be up, so it is asked first.
 */
public record ListedCopies(Function<String, RelayClient> relays, String home, String reader, Configuration conf) {
    /** They wait for the file system and the relays, and need little processor time. */
    private static final int THREADS = 32;

    /** What must hold to read each of its files, by {@link Folder#normal} path. A folder with one copy asks for nothing, and nor does a snapshot, whose names are versions. */
    public Map<String, List<ListedFilesRdd.Wanted>> of(Shard shard) {
        Map<String, List<ListedFilesRdd.Wanted>> byDataFile = new HashMap<>();
        wanted(shard, shard.folder(), shard.paths())
                .forEach((file, wanted) -> byDataFile.put(Folder.normal(file), new ArrayList<>(List.of(wanted))));
        Map<String, DeletionVector> vectors = shard.vectors();
        Map<Path, ListedFilesRdd.Wanted> copiedVectors = new HashMap<>();
        vectors.values().stream()
                .collect(groupingBy(DeletionVector::folder, mapping(DeletionVector::file, toSet())))
                .forEach((folder, files) -> copiedVectors.putAll(wanted(shard, folder, List.copyOf(files))));
        vectors.forEach((file, vector) -> {
            ListedFilesRdd.Wanted wanted = copiedVectors.get(vector.file());
            if (wanted != null) {
                byDataFile.computeIfAbsent(file, any -> new ArrayList<>()).add(wanted);
            }
        });
        return byDataFile;
    }

    private Map<Path, ListedFilesRdd.Wanted> wanted(Shard shard, Folder folder, List<Path> files) {
        Map<Path, ListedFilesRdd.Wanted> wanted = new HashMap<>();
        if (folder.hasCopies() && shard.scan().source() == null) {
            List<Copy> copies = shard.scan().listedCopies(files, unknown -> listed(folder, unknown));
            for (int i = 0; i < files.size(); i++) {
                Path file = files.get(i);
                wanted.put(file, new ListedFilesRdd.Wanted(file, copies.get(i), at(reader, folder, file)));
            }
        }
        return wanted;
    }

    /** After one fault it asks for no more, since each request to a silent relay takes its whole patience. */
    private List<Copy> listed(Folder folder, List<Path> files) {
        AtomicReference<@Nullable Try<Copy>> failed = new AtomicReference<>();
        List<Try<Copy>> copies = Scala.list(ThreadUtils.parmap(Scala.seq(files), "tollgate-versions", THREADS, file -> {
            Try<Copy> copy = Objects.requireNonNullElseGet(failed.get(), () -> Try.apply(() -> listed(folder, file)));
            if (copy.isFailure()) {
                failed.set(copy);
            }
            return copy;
        }));
        return copies.stream().map(Try::get).toList();
    }

    private Copy listed(Folder folder, Path file) {
        try {
            List<String> sites = folder.sites().contains(home) ? List.of(home) : likeliestFirst(folder);
            Copy own = identify(folder, file, file, sites);
            if (folder.isSecondary()) {
                checkPrimary(folder, file, own);
            }
            return own;
        } catch (IOException fault) {
            throw new PlacementException(
                    "The driver listed " + file + ", but cannot find it now. Run REFRESH TABLE. " + fault.getMessage(),
                    fault);
        }
    }

    /** A copy that lags can have the primary's length and time, as after {@code tar --mtime}, so only digests tell. */
    private void checkPrimary(Folder folder, Path file, Copy own) throws IOException {
        Path primary = folder.inPrimary(file);
        if (own.identity() != null && own.identity().equals(identity(primary))) {
            return;
        }
        if (!Copy.nameSameBytes(
                own.etag(),
                identify(folder, file, primary, likeliestFirst(folder)).etag())) {
            throw new PlacementException("The driver's " + file + " has other bytes than its primary copy, " + primary
                    + "." + ListedFilesRdd.CURE);
        }
    }

    private List<String> likeliestFirst(Folder folder) {
        return folder.sites().stream()
                .sorted(Comparator.comparing(site -> !site.equals(reader)))
                .toList();
    }

    /** The copy of a file that the driver sees at {@code mounted}. Unless one proves to be that very file, all that could be must agree. */
    private Copy identify(Folder folder, Path file, Path mounted, List<String> sites) throws IOException {
        FileStatus seen = mounted.getFileSystem(conf).getFileStatus(mounted);
        String identity = identity(mounted);
        List<Copy> alike = new ArrayList<>();
        Exception unanswered = null;
        for (String site : sites) {
            try {
                Copy copy = at(site, folder, file).copy();
                if (copy.size() == seen.getLen() && copy.modifiedMs() == seen.getModificationTime()) {
                    if (identity != null && identity.equals(copy.identity())) {
                        return copy;
                    }
                    alike.add(copy);
                }
            } catch (IOException | PlacementException fault) {
                unanswered = fault;
            }
        }
        String unknown = "Tollgate cannot tell which version of " + seen.getPath() + " the driver listed. ";
        if (unanswered != null) {
            throw new PlacementException(
                    unknown + "The relays at " + sites + " must expose it, and be of release 0.5.0 or later. "
                            + unanswered.getMessage(),
                    unanswered);
        }
        if (alike.isEmpty()
                || !alike.stream()
                        .allMatch(copy -> Copy.nameSameBytes(alike.get(0).etag(), copy.etag()))) {
            throw new PlacementException(unknown + "It differs from a copy at " + sites + "." + ListedFilesRdd.CURE);
        }
        return alike.get(0);
    }

    private RelayClient at(String site, Folder folder, Path file) {
        String path = Folder.normal(file);
        return relays.apply(site)
                .at(folder.name() + "/" + path.substring(folder.path().length(), path.length() - 1));
    }

    /** As a relay names it. NFS and bind mounts show a file's own inode and change time. */
    private static @Nullable String identity(Path file) throws IOException {
        if (!Folder.normal(file).startsWith("file:")) {
            return null;
        }
        Map<String, Object> about =
                Files.readAttributes(java.nio.file.Path.of(file.toUri().getPath()), "unix:ino,ctime");
        return about.get("ctime") instanceof FileTime changed
                ? about.get("ino") + "@" + changed.to(TimeUnit.NANOSECONDS)
                : null;
    }
}
