package dev.tollgate.relay;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * A query's latest reads, by which one that resumes another is known. A relay cannot tell how much of what it sent has reached its
 * reader: megabytes may lie in the buffers between them, even of a read that it has finished.
 */
final class RecentReads {
    /** A read of that file's {@code asked} bytes, of which it has sent {@code sentBytes}, or will if it is still open. Hashes stand for the name and the ETag. */
    record Sent(int file, int version, ByteRange asked, long sentBytes, boolean open) {}

    /** A request for the rest of such a read, which asks for {@code repeatedBytes} a second time. */
    record Resumption(int version, long repeatedBytes, boolean ofOpenRead) {}

    private static final int MOST_READS = 16;

    private final Deque<Sent> latest = new ArrayDeque<>();
    private long excusedBytes;
    private boolean anyResumed;

    /** Excused as if open reads would send them. If those then end early, the same bytes must not be given back too. */
    private long advancedBytes;

    synchronized void add(Sent read) {
        latest.addFirst(read);
        if (latest.size() > MOST_READS) {
            latest.removeLast();
        }
    }

    /** Returns how many of the unsent bytes are to be given back. */
    synchronized long end(Sent read, long unsentBytes) {
        latest.remove(read);
        add(new Sent(read.file, read.version, read.asked, read.sentBytes - unsentBytes, false));
        long settled = Math.min(advancedBytes, unsentBytes);
        advancedBytes -= settled;
        return unsentBytes - settled;
    }

    /** Null unless the range begins within what one of them sent, and goes on to its end. */
    synchronized @Nullable Resumption resumedBy(String file, @Nullable String range) {
        for (Sent read : latest) {
            long end = read.asked.from() + read.asked.length();
            long sentTo = read.asked.from() + read.sentBytes;
            ByteRange rest = read.file == file.hashCode() ? ByteRange.of(range, end) : null;
            if (rest != null
                    && rest.from() > read.asked.from()
                    && rest.from() <= sentTo
                    && rest.length() > 0
                    && rest.from() + rest.length() == end) {
                anyResumed = true;
                return new Resumption(read.version, sentTo - rest.from(), read.open);
            }
        }
        return null;
    }

    synchronized boolean anyResumed() {
        return anyResumed;
    }

    /** How many of those bytes are free. A reader could resume without end, so only {@code mostBytes} are in all. */
    synchronized long excusable(long bytes, long mostBytes) {
        return Math.min(bytes, mostBytes - excusedBytes);
    }

    synchronized long excuse(String file, @Nullable String range, int version, long mostBytes) {
        Resumption resumed = resumedBy(file, range);
        if (resumed == null || resumed.version != version) {
            return 0;
        }
        long free = excusable(resumed.repeatedBytes, mostBytes);
        advancedBytes += resumed.ofOpenRead ? free : 0;
        excusedBytes += free;
        return free;
    }
}
