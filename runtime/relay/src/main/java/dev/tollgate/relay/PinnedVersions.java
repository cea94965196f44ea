package dev.tollgate.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The version that each query was first given of a file with several copies. That is always its main copy's, so one that
 * is forgotten, as at a restart, is found again. Any thread may use it.
 */
final class PinnedVersions {
    /** Each takes about 250 bytes. */
    private static final int MOST_KEPT = 16_384;

    /** The least recently used comes first. */
    private final Map<UUID, String> etags = new LinkedHashMap<>(16, 0.75f, true);

    /** A hash, since a path may be long. No ID has a space. */
    static UUID keyOf(String id, int input, String path) {
        return UUID.nameUUIDFromBytes((id + " " + input + " " + path).getBytes(UTF_8));
    }

    synchronized @Nullable String etagOf(UUID file) {
        return etags.get(file);
    }

    /** Returns the one in force, which another read may have pinned meanwhile. */
    synchronized String pin(UUID file, String etag) {
        String pinned = etags.computeIfAbsent(file, absent -> etag);
        if (etags.size() > MOST_KEPT) {
            etags.remove(etags.keySet().iterator().next());
        }
        return pinned;
    }
}
