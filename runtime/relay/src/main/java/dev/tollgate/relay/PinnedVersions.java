package dev.tollgate.relay;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tollgate.relay.hop.ReadRefusal;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The version of each file that each query was first given at this site. A running query loses none of its pins. One that has more
 * files than fit in memory is refused any range that could be of a second version. Any thread may use it.
 */
final class PinnedVersions {
    static final int HEAP_BYTES_PER_PIN = 96;

    /** Each takes about 250 bytes. */
    private static final int MOST_ETAGS = 16_384;

    /** One query's. They last as long as its {@link Traffic}. */
    static final class Pins {
        /** Hashes stand for both. */
        private Map<Long, Long> versionsByFile = new HashMap<>(2);

        private boolean incomplete;
    }

    /** One file, as one query reads it. */
    final class File {
        private final Pins pins;
        private final UUID name;

        private File(Pins pins, UUID name) {
            this.pins = pins;
            this.name = name;
        }

        /** Pins that version if there is none. Null if it is the pinned one, and else why no range of it may be read. */
        @Nullable
        ReadRefusal keep(String etag) {
            String mark = FileVersion.markIn(etag);
            // A digest and a mark of one copy can name the same version, so each kind has its own pin.
            return pin(
                    pins,
                    name.getMostSignificantBits() + mark.length(),
                    hashOf(mark).getMostSignificantBits());
        }

        /** The pinned ETag, if it is still at hand. */
        @Nullable
        String etag() {
            synchronized (PinnedVersions.this) {
                return etags.get(name);
            }
        }

        void remember(String etag) {
            synchronized (PinnedVersions.this) {
                etags.put(name, etag);
                if (etags.size() > MOST_ETAGS) {
                    etags.remove(etags.keySet().iterator().next());
                }
            }
        }
    }

    /** They save a round trip for each read of a file with several copies. The least recently used comes first. */
    private final Map<UUID, String> etags = new LinkedHashMap<>(16, 0.75f, true);

    /** A query whose token was revoked may go on with another, so these stay until their memory is needed. */
    private final Set<Pins> ended = new LinkedHashSet<>();

    private long freePins;

    PinnedVersions(long heapBytes) {
        freePins = heapBytes / HEAP_BYTES_PER_PIN;
    }

    /** A path may be long. No ID has a space. */
    static UUID hashOf(String... words) {
        return UUID.nameUUIDFromBytes(String.join(" ", words).getBytes(UTF_8));
    }

    /** @param transfer names the input, or its output from one site */
    File fileOf(Pins pins, String id, String transfer, String path) {
        return new File(pins, hashOf(id, transfer, oneSpellingOf(path)));
    }

    /** HTTP libraries escape and tidy a path in their own ways. Each byte becomes one character, since a name need not be UTF-8. */
    static String oneSpellingOf(String path) {
        try {
            String[] names =
                    URLDecoder.decode(path.replace("+", "%2B"), ISO_8859_1).split("/", -1);
            return Stream.of(names)
                    .filter(name -> !name.isEmpty() && !name.equals("."))
                    .collect(Collectors.joining("/"));
        } catch (IllegalArgumentException badEscape) {
            return path; // The source refuses it.
        }
    }

    synchronized void end(Pins pins) {
        if (!pins.versionsByFile.isEmpty()) {
            ended.add(pins);
        }
    }

    synchronized void resume(Pins pins) {
        ended.remove(pins);
    }

    /** A query may hold as many as stay free, so some are left for others. */
    private synchronized @Nullable ReadRefusal pin(Pins pins, long file, long version) {
        Long pinned = pins.versionsByFile.get(file);
        if (pinned != null) {
            return pinned == version ? null : FileVersion.notTheFirst();
        }
        while (!pins.incomplete && pins.versionsByFile.size() >= freePins && !ended.isEmpty()) {
            drop(ended.iterator().next());
        }
        pins.incomplete |= pins.versionsByFile.size() >= freePins;
        if (pins.incomplete) {
            return new ReadRefusal(
                    412,
                    "This query has read more files than the relay can keep to their versions. Send If-Match, or give the"
                            + " relay more heap.");
        }
        pins.versionsByFile.put(file, version);
        freePins--;
        return null;
    }

    private void drop(Pins pins) {
        ended.remove(pins);
        freePins += pins.versionsByFile.size();
        pins.versionsByFile = new HashMap<>(2);
        pins.incomplete = true;
    }
}
