package dev.tollgate.relay;

import dev.tollgate.relay.hop.Read;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;

/**
 * The version of each of this site's files that each query was first given. A reader's relay loses its {@link PinnedVersions} when
 * it restarts, and knows nothing of other sites' readers, so the source keeps a query to one version too. Any thread may use it.
 */
final class ServedVersions {
    private static final int HEAP_BYTES_PER_FILE = 112;

    private final long mostKept;

    /** Hashes of the marks. The least recently used comes first. */
    private final Map<UUID, Long> versions = new LinkedHashMap<>(16, 0.75f, true);

    ServedVersions(long heapBytes) {
        mostKept = heapBytes / HEAP_BYTES_PER_FILE;
    }

    /** Throws if the read could give its query a part of a second version. */
    void keep(Read read, FileVersion version) {
        if (Read.namesAVersion(read.headers()::get)) {
            return;
        }
        UUID file =
                PinnedVersions.hashOf(read.route().flow(), "" + version.mark().length(), read.path());
        boolean isFirst = isFirst(file, PinnedVersions.hashOf(version.mark()).getMostSignificantBits());
        // Of several copies, the reader's relay asks for the version first, and then names it in each range.
        if (!isFirst
                && (Read.isBlindRange(read.headers()::get) || !read.headers().containsKey(Read.ONE_COPY))) {
            throw FileVersion.notTheFirst();
        }
    }

    private synchronized boolean isFirst(UUID file, long version) {
        long first = versions.computeIfAbsent(file, absent -> version);
        if (versions.size() > mostKept) {
            versions.remove(versions.keySet().iterator().next());
        }
        return first == version;
    }
}
