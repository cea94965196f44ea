package dev.tollgate.relay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query's open and lately ended reads, by which one that resumes another is known. A relay cannot tell how much of what it sent has reached its
 * reader: megabytes may lie in the buffers between them, even of a read that it has finished.
 */
final class RecentReads {
    /** One read. It is charged for what it has sent, or will if it is still open, less what is free. */
    static final class Sent {
        /** Hashes stand for the name and the ETag. */
        private final int file;

        private final int version;
        private final ByteRange asked;
        private long sentBytes;
        private long freeBytes;

        /** While it is open: the reads that were excused as if it would send everything. */
        private final List<Sent> resumers = new ArrayList<>();

        private Sent(String file, int version, ByteRange asked) {
            this.file = file.hashCode();
            this.version = version;
            this.asked = asked;
            sentBytes = asked.length();
        }

        private long sentFrom(long offset) {
            return Math.max(0, asked.from() + sentBytes - offset);
        }

        /** Zero unless the range begins within what this has sent, and goes on to its end. */
        private long repeatedBy(LongFunction<@Nullable ByteRange> range) {
            long end = asked.from() + asked.length();
            ByteRange rest = resumers.size() < MOST_RESUMERS ? range.apply(end) : null;
            return rest != null && rest.from() > asked.from() && rest.from() + rest.length() == end
                    ? sentFrom(rest.from())
                    : 0;
        }
    }

    private static final int MOST_RESUMERS = 16;

    /** So many ended reads stay, however many other queries' have pushed them out of {@link EndedReads}. */
    private static final int OWN_ENDED = 16;

    /** Each holds one of the relay's slots, which bounds them. */
    private final Set<Sent> open = new LinkedHashSet<>();

    private final Deque<Sent> lastEnded = new ArrayDeque<>();
    private final EndedReads ended;
    private final long query;
    private long excusedBytes;
    private boolean anyResumed;

    /** Of the excused bytes, those that turned out not to be repeats. They are taken off the next refunds. */
    private long owedBytes;

    RecentReads(EndedReads ended) {
        this.ended = ended;
        query = ended.newQuery();
    }

    /** How many bytes of such a request may be free, before its version is known. A reader could resume without end, so only {@code mostBytes} are in all. */
    synchronized long excusable(String file, @Nullable String range, long mostBytes) {
        LongFunction<@Nullable ByteRange> wanted = ByteRange.parse(range);
        long repeated =
                readsOf(file).mapToLong(read -> read.repeatedBy(wanted)).max().orElse(0);
        anyResumed |= repeated > 0;
        return Math.min(repeated, mostBytes - excusedBytes);
    }

    synchronized boolean anyResumed() {
        return anyResumed;
    }

    /** Gives {@code charge} the bytes that are not free. If that throws, nothing has changed. */
    synchronized Sent begin(
            String file, @Nullable String range, int version, ByteRange asked, long mostBytes, LongConsumer charge) {
        Sent read = new Sent(file, version, asked);
        LongFunction<@Nullable ByteRange> wanted = ByteRange.parse(range);
        Sent resumed = readsOf(file)
                .filter(earlier -> earlier.version == version)
                .max(Comparator.comparingLong(earlier -> earlier.repeatedBy(wanted)))
                .orElse(null);
        long repeated = resumed == null ? 0 : Math.min(resumed.repeatedBy(wanted), asked.length());
        read.freeBytes = Math.min(repeated, mostBytes - excusedBytes);
        charge.accept(asked.length() - read.freeBytes);
        excusedBytes += read.freeBytes;
        if (resumed != null && open.contains(resumed) && read.freeBytes > 0) {
            resumed.resumers.add(read);
        }
        open.add(read);
        return read;
    }

    /** Returns how many bytes are to be given back. */
    synchronized long end(Sent read, long unsentBytes) {
        open.remove(read);
        read.sentBytes -= unsentBytes;
        rememberEnded(read);
        lowerFreeBytes(read, read.sentBytes);
        read.resumers.forEach(later -> lowerFreeBytes(later, read.sentFrom(later.asked.from())));
        read.resumers.clear();
        long settled = Math.min(owedBytes, unsentBytes);
        owedBytes -= settled;
        excusedBytes -= settled;
        return unsentBytes - settled;
    }

    private void lowerFreeBytes(Sent read, long mostBytes) {
        long lost = Math.max(0, read.freeBytes - mostBytes);
        read.freeBytes -= lost;
        owedBytes += lost;
    }

    /** Ended ones come first, since what they have sent is certain. Some come twice. */
    private Stream<Sent> readsOf(String file) {
        int name = file.hashCode();
        return Stream.of(lastEnded, ended.of(new EndedReads.Key(query, name)), open)
                .flatMap(Collection::stream)
                .filter(read -> read.file == name);
    }

    private void rememberEnded(Sent read) {
        ended.add(new EndedReads.Key(query, read.file), read);
        lastEnded.addFirst(read);
        if (lastEnded.size() > OWN_ENDED) {
            lastEnded.removeLast();
        }
    }
}
