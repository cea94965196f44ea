package dev.tollgate.replica.store;

import dev.tollgate.objects.ObjectInfo;
import dev.tollgate.objects.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A segment in the archive. Its key says all this, so a listing is the archive's catalog, and no two leaders write different
 * bytes under one key. A stored format.
 *
 * @param committed an entry of the log that the uploader had applied, at or after the last event
 */
public record ArchivedSegment(ObjectInfo object, HistoryFile file, StampedPosition committed) {
    private static final Pattern KEY =
            Pattern.compile(".*/" + "(\\d{1,18})-".repeat(6) + "(\\p{XDigit}{1,16})\\.events");

    static String name(HistoryFile file, StampedPosition committed) {
        return stem(file) + committed.position().term() + "-"
                + committed.position().index() + "-" + Long.toHexString(committed.stamp()) + ".events";
    }

    /** The last event comes first, and is padded, so that a listing is in order. */
    static String stem(HistoryFile file) {
        return range(file) + file.checksum().bytes() + "-" + file.checksum().crc32c() + "-";
    }

    /** How the names of a segment and of its index both begin. */
    static String range(HistoryFile file) {
        return String.format(Locale.ROOT, "%016d-%d-", file.lastSeq(), file.firstSeq());
    }

    /** In the order of their last events. Objects with other names are passed over. */
    static List<ArchivedSegment> list(ObjectStore store, String prefix) throws IOException {
        List<ArchivedSegment> found = new ArrayList<>();
        for (ObjectInfo object : store.listAll(prefix)) {
            Matcher key = KEY.matcher(object.key());
            if (key.matches()) {
                Position position = new Position(Long.parseLong(key.group(5)), Long.parseLong(key.group(6)));
                found.add(new ArchivedSegment(
                        object,
                        fileOf(key, 0),
                        new StampedPosition(position, Long.parseUnsignedLong(key.group(7), 16))));
            }
        }
        return found;
    }

    /** The first four groups are those of a {@link #stem}. */
    static HistoryFile fileOf(Matcher key, long filterLines) {
        return new HistoryFile(
                Long.parseLong(key.group(2)),
                Long.parseLong(key.group(1)),
                filterLines,
                new Checksum(Long.parseLong(key.group(3)), Long.parseLong(key.group(4))));
    }

    /** Those that go on from that event with no hole, in order. */
    static List<ArchivedSegment> chain(long afterSeq, List<ArchivedSegment> overlapping) {
        List<ArchivedSegment> chain = new ArrayList<>();
        long reach = afterSeq;
        for (ArchivedSegment next : overlapping.stream()
                .sorted(Comparator.comparingLong(ArchivedSegment::firstSeq).thenComparingLong(one -> -one.lastSeq()))
                .toList()) {
            if (next.holds(reach + 1)) {
                chain.add(next);
                reach = next.lastSeq();
            }
        }
        return chain;
    }

    static long lastSeqOf(List<ArchivedSegment> segments, long least) {
        return segments.stream().mapToLong(ArchivedSegment::lastSeq).reduce(least, Math::max);
    }

    public long firstSeq() {
        return file.firstSeq();
    }

    public long lastSeq() {
        return file.lastSeq();
    }

    boolean holds(long seq) {
        return firstSeq() <= seq && seq <= lastSeq();
    }
}
