package dev.tollgate.relay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A query's latest reads, by which one that resumes another is known. A relay cannot tell how much of what it sent has reached its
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
        private boolean open = true;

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
        private long repeatedBy(String name, @Nullable String range) {
            long end = asked.from() + asked.length();
            ByteRange rest = file == name.hashCode() && resumers.size() < MOST_READS ? ByteRange.of(range, end) : null;
            return rest != null && rest.from() > asked.from() && rest.from() + rest.length() == end
                    ? sentFrom(rest.from())
                    : 0;
        }
    }

    private static final int MOST_READS = 16;

    private final Deque<Sent> latest = new ArrayDeque<>();
    private long excusedBytes;
    private boolean anyResumed;

    /** Of the excused bytes, those that turned out not to be repeats. They are taken off the next refunds. */
    private long owedBytes;

    /** How many bytes of such a request may be free, before its version is known. A reader could resume without end, so only {@code mostBytes} are in all. */
    synchronized long excusable(String file, @Nullable String range, long mostBytes) {
        long repeated = latest.stream()
                .mapToLong(read -> read.repeatedBy(file, range))
                .max()
                .orElse(0);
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
        Sent resumed = latest.stream()
                .filter(earlier -> earlier.version == version)
                .max(Comparator.comparingLong(earlier -> earlier.repeatedBy(file, range)))
                .orElse(null);
        long repeated = resumed == null ? 0 : Math.min(resumed.repeatedBy(file, range), asked.length());
        read.freeBytes = Math.min(repeated, mostBytes - excusedBytes);
        charge.accept(asked.length() - read.freeBytes);
        excusedBytes += read.freeBytes;
        if (resumed != null && resumed.open && read.freeBytes > 0) {
            resumed.resumers.add(read);
        }
        remember(read);
        return read;
    }

    /** Returns how many bytes are to be given back. */
    synchronized long end(Sent read, long unsentBytes) {
        read.open = false;
        read.sentBytes -= unsentBytes;
        remember(read);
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

    private void remember(Sent read) {
        latest.remove(read);
        latest.addFirst(read);
        if (latest.size() > MOST_READS) {
            latest.removeLast();
        }
    }
}
