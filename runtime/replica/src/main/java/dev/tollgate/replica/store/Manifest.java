package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The checksums of a checkpoint's files, by name. A table that has none can be checked only block by block. */
public record Manifest(Map<String, Checksum> files) {
    static final String FILE = "checksums.smile";
    static final Manifest EMPTY = new Manifest(Map.of());

    static Manifest read(Path folder) throws IOException {
        Path file = folder.resolve(FILE);
        return Files.exists(file) ? CheckedFile.read(file, Manifest.class) : EMPTY;
    }

    /** Changes whenever the folder's manifest does, and is quicker to find. Null if it has none. */
    public static @Nullable Checksum versionIn(Path folder) throws IOException {
        Path file = folder.resolve(FILE);
        return Files.exists(file) ? Checksum.of(file) : null;
    }

    /** Leaves out the segments. The last release would take their absence from the folder for damage, and set it aside. */
    public void write(Path folder) throws IOException {
        Map<String, Checksum> own = new TreeMap<>(files);
        own.keySet().removeIf(SegmentList::vouchesFor);
        CheckedFile.write(folder.resolve(FILE), new Manifest(own));
    }

    Manifest with(@Nullable SegmentList list) {
        if (list == null) {
            return this;
        }
        Map<String, Checksum> all = new HashMap<>(files);
        list.sealed().forEach(file -> all.put(file.name(), file.checksum()));
        all.put(SegmentList.OPEN_SEGMENT, list.open().checksum());
        return new Manifest(all);
    }

    /** That of the next checkpoint. A table keeps its first checksum, so that later damage is never blessed. */
    Manifest next(Path folder) throws IOException {
        Map<String, Checksum> next = new TreeMap<>();
        for (Path file : Folders.list(folder)) {
            String name = file.getFileName().toString();
            if (SegmentList.vouchesFor(name)) {
                continue;
            }
            if (Checkpoint.isTable(file) && files.containsKey(name)) {
                next.put(name, files.get(name));
            } else if (!Checkpoint.isTable(file) || EventTables.blocksAreIntact(file)) {
                next.put(name, Checksum.of(file));
            }
        }
        return new Manifest(next);
    }

    public void verify(Path file) throws IOException {
        Checksum written = files.get(file.getFileName().toString());
        if (written != null
                && !written.equals(Checksum.of(file, Checkpoint.grows(file) ? written.bytes() : Long.MAX_VALUE))) {
            throw new DamagedFileException(file, "its checksum has changed");
        }
        if (written == null && Checkpoint.isTable(file) && !EventTables.blocksAreIntact(file)) {
            throw new DamagedFileException(file, "a block fails its checksum");
        }
    }
}
