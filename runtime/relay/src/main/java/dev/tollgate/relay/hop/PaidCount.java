package dev.tollgate.relay.hop;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one link has carried for one query on one route, or is about to. No fault is excused here, so the link carries only
 * what has been paid for. Any thread may use it.
 */
final class PaidCount {
    private final Map<Long, Open> byNumber = new HashMap<>(2);

    /** Those sent, and those that open reads have yet to send. */
    private long bytes;

    private long firstRead = Long.MAX_VALUE;

    /** A cut can hold a request up until after the question about it. Nobody would pay for its bytes. */
    private long lastQuestion;

    /** One read that has been counted whole. */
    final class Open {
        private final long number;
        private long unsentBytes;

        private Open(long number, long unsentBytes) {
            this.number = number;
            this.unsentBytes = unsentBytes;
        }

        /** Throws if they have been given back. */
        void send(int more) {
            synchronized (PaidCount.this) {
                if (more > unsentBytes) {
                    throw new IllegalStateException("its reader has given it up");
                }
                unsentBytes -= more;
            }
        }

        void close() {
            synchronized (PaidCount.this) {
                bytes -= unsentBytes;
                unsentBytes = 0;
                byNumber.remove(number, this);
            }
        }
    }

    /** Of every request, before anything is fetched for it. */
    synchronized void hear(ReadRoute.Paid paid) {
        firstRead = Math.min(firstRead, paid.read());
        giveUp(paid.givenUp());
        if (paid.asksForCounts()) {
            lastQuestion = Math.max(lastQuestion, paid.read());
            bytes = Math.max(bytes, paid.deliveredBytes());
        }
    }

    synchronized Carried carried() {
        return new Carried(bytes, firstRead);
    }

    /** After a cut, this node may not yet know that those reads are over, and their retries must not pay for what is left of them. */
    synchronized void giveUp(List<Long> numbers) {
        for (long number : numbers) {
            Open read = byNumber.get(number);
            if (read != null) {
                read.close();
            }
        }
    }

    /** Null if it does not fit. */
    synchronized @Nullable Open tryCount(long more, ReadRoute.Paid paid) {
        giveUp(List.of(paid.read()));
        bytes = Math.max(bytes, paid.deliveredBytes());
        if (!paid.repeat() && (more > paid.bytes() - bytes || paid.read() < lastQuestion)) {
            return null;
        }
        bytes += more;
        Open read = new Open(paid.read(), more);
        byNumber.put(paid.read(), read);
        return read;
    }

    synchronized long bytes() {
        return bytes;
    }
}
