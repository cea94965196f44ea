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
            pinNamed(read, version);
            return;
        }
        boolean isFirst = isFirst(read, version.mark());
        // Of several copies, the reader's relay asks for the version first, and then names it in each range.
        if (!isFirst
                && (Read.isBlindRange(read.headers()::get) || !read.headers().containsKey(Read.ONE_COPY))) {
            throw FileVersion.notTheFirst();
        }
    }

    /** Such a read is never refused, but later ones may name no version. */
    private void pinNamed(Read read, FileVersion version) {
        if (version.failedCondition(read.headers()).isEmpty()) {
            // It may name a digest, where a later read of this one copy would go by the copy's own mark.
            isFirst(read, read.headers().containsKey(Read.ONE_COPY) ? version.ownMark() : version.mark());
        }
    }

    /** Pins that mark if the file has none of its kind. */
    private boolean isFirst(Read read, String mark) {
        UUID file = PinnedVersions.hashOf(
                read.route().flow(), "" + mark.length(), PinnedVersions.oneSpellingOf(read.path()));
        return isFirst(file, PinnedVersions.hashOf(mark).getMostSignificantBits());
    }

    private synchronized boolean isFirst(UUID file, long version) {
        long first = versions.computeIfAbsent(file, absent -> version);
        if (versions.size() > mostKept) {
            versions.remove(versions.keySet().iterator().next());
        }
        return first == version;
    }
}
