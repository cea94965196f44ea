package dev.tollgate.spark.relay;

import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * Where one query finds a file, and what the driver's listing already knows of it.
 *
 * @param name its path within the folder
 * @param hasChecksums whether its own file system would verify it against a {@code .crc} file
 * @param listedLength 0 if it is not known
 * @param listedEtag set if it has several copies, of which only those with these bytes may be read
 */
record FileAddress(
        RelayClient folder,
        String name,
        boolean hasChecksums,
        long listedLength,
        @Nullable String listedEtag) implements Serializable {
    FileAddress listedAs(long length, @Nullable String etag) {
        return new FileAddress(folder, name, hasChecksums, length, etag);
    }

    RelayClient file() {
        return folder.at(name);
    }

    RelayClient checksums() {
        int own = name.lastIndexOf('/') + 1;
        return folder.at(name.substring(0, own) + "." + name.substring(own) + ".crc");
    }
}
