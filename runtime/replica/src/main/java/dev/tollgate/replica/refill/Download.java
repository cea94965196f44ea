package dev.tollgate.replica.refill;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.Objects.requireNonNull;

import dev.tollgate.replica.refill.Protocol.Listing;
import dev.tollgate.replica.refill.RefillSource.Range;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checksum;
import dev.tollgate.replica.store.Folders;
import dev.tollgate.replica.store.HistoryFile;
import dev.tollgate.replica.store.Manifest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The files that have been copied so far. Each is named by its content, so they outlast a cut, a restart, and the
 * source's move to a later checkpoint.
 */
final class Download {
    private final Path folder;
    private final Set<Path> verified = new HashSet<>();
    private final Set<Path> damagedAtSource = new HashSet<>();

    Download(Path folder) {
        this.folder = folder;
    }

    private Path part(String name, Checksum checksum) throws IOException {
        return Checkpoint.file(folder, checksum.crc32c() + "-" + checksum.bytes() + "-" + name);
    }

    private Set<Path> parts(Manifest manifest) throws IOException {
        Set<Path> parts = new HashSet<>();
        for (Map.Entry<String, Checksum> file : manifest.files().entrySet()) {
            parts.add(part(file.getKey(), file.getValue()));
        }
        return parts;
    }

    long bytesHeld() throws IOException {
        return size(Folders.list(folder).stream().filter(Files::isRegularFile).collect(Collectors.toSet()));
    }

    long bytesHeld(Manifest manifest) throws IOException {
        return size(parts(manifest));
    }

    private static long size(Set<Path> files) {
        return files.stream().mapToLong(file -> file.toFile().length()).sum();
    }

    boolean isKnownDamaged(Manifest manifest) throws IOException {
        return parts(manifest).stream().anyMatch(damagedAtSource::contains);
    }

    void distrust(Manifest manifest) throws IOException {
        parts(manifest).stream()
                .filter(part -> part.getFileName().toString().matches(".*(MANIFEST-.*|history\\.smile)"))
                .forEach(damagedAtSource::add);
    }

    /** What looked like a source's damage may have been the network's, or this disk's. */
    void forgetDamage() {
        damagedAtSource.clear();
    }

    /** Drops what the manifest does not name, and takes the files that this replica has already. */
    void aimAt(Manifest manifest, @Nullable Checkpoint own, Path ownHistory) throws IOException {
        Set<Path> wanted = parts(manifest);
        for (Path file : Folders.list(Files.createDirectories(folder))) {
            if (!wanted.contains(file)) {
                Folders.delete(file);
            }
        }
        verified.retainAll(wanted);
        // Its segments are of use even if its checkpoints were set aside.
        for (Map.Entry<String, Checksum> file : manifest.files().entrySet()) {
            Path part = part(file.getKey(), file.getValue());
            if (HistoryFile.isName(file.getKey()) && !Files.exists(part)) {
                linkIfWhole(part, Checkpoint.file(ownHistory, file.getKey()), file.getValue());
            }
        }
        if (own != null) {
            for (Map.Entry<String, Checksum> file : own.manifest().files().entrySet()) {
                Path part = part(file.getKey(), file.getValue());
                Path mine = own.folder().resolve(file.getKey());
                if (wanted.contains(part) && !Files.exists(part) && !Checkpoint.grows(mine)) {
                    linkIfWhole(part, mine, file.getValue());
                }
            }
        }
    }

    /** A short file would be appended to, through the link. */
    private static void linkIfWhole(Path part, Path mine, Checksum checksum) throws IOException {
        try {
            if (Files.size(mine) == checksum.bytes()) {
                Files.createLink(part, mine);
            }
        } catch (NoSuchFileException dropped) {
            // It is copied like any other.
        }
    }

    /**
     * Copies what is missing, and returns the whole checkpoint, checked and synced. The source keeps its checkpoint only
     * while it is being read, so the files that are here already, which can take hours to check, come last.
     */
    Checkpoint finish(RefillSource source, IntConsumer progress) throws IOException, InterruptedException {
        Listing listing = source.listing();
        Map<String, Checksum> files = listing.manifest().files();
        List<Range> missing = new ArrayList<>();
        for (Map.Entry<String, Checksum> file : files.entrySet()) {
            Range rest = rest(file.getKey(), file.getValue());
            if (rest.from() < rest.to()) {
                missing.add(rest);
            }
        }
        copy(source, missing, progress);
        Path whole = Files.createDirectories(folder.resolve(Checkpoint.folderName(listing.position())));
        for (Map.Entry<String, Checksum> file : files.entrySet()) {
            Path part = part(file.getKey(), file.getValue());
            while (!verified.contains(part)) {
                copy(source, List.of(rest(file.getKey(), file.getValue())), progress);
            }
            Files.createLink(Checkpoint.file(whole, file.getKey()), part);
        }
        listing.manifest().write(whole);
        return Checkpoint.at(whole);
    }

    private Range rest(String name, Checksum checksum) throws IOException {
        return new Range(name, part(name, checksum).toFile().length(), checksum.bytes());
    }

    private void copy(RefillSource source, List<Range> ranges, IntConsumer progress)
            throws IOException, InterruptedException {
        RefillSource.Reader reader = source.read(ranges);
        for (Range range : ranges) {
            Checksum checksum =
                    requireNonNull(source.listing().manifest().files().get(range.file()));
            Path part = part(range.file(), checksum);
            try (OutputStream out = Files.newOutputStream(part, CREATE, APPEND)) {
                reader.copy(range, out, progress);
            }
            if (Checksum.of(part).equals(checksum)) {
                Folders.sync(part);
                verified.add(part);
            } else {
                Files.delete(part);
                if (range.from() == 0) {
                    damagedAtSource.add(part);
                    throw new RefillSource.FailedException(
                            source.name() + "'s copy of " + range.file() + " is damaged");
                }
            }
        }
    }

    void delete() throws IOException {
        verified.clear();
        Folders.delete(folder);
    }
}
