package dev.tollgate.server.http;

import dev.tollgate.transport.RoundRobin;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * An event loop that parsed each body as it came would keep a renewal waiting behind a batch from every other connection. So
 * a loop works on bodies for only a few milliseconds before it looks at its sockets again. Bodies about leases have a slice
 * of their own, and callers take turns within each. The bodies' rooms bound the queues. It belongs to one loop.
 */
final class BodyTurns {
    static final Response BEHIND = Response.problem(
            429, "", "This node has more from this token than it can read in time. Send it again shortly.");

    static final long SLICE_NANOS = 4_000_000;

    /** A caller whose queue is this old and this long is refused at once, which costs the node no parsing. */
    static final long LONGEST_WAIT_NANOS = 500_000_000;

    static final int ALWAYS_QUEUED = 32;

    private record Waiting(LongConsumer work, long sinceNanos) {}

    private final class Slice {
        final RoundRobin<String, Waiting> callers = new RoundRobin<>();
        long spentNanos;

        void run(Waiting next) {
            long startNanos = nanos.getAsLong();
            next.work.accept((startNanos - next.sinceNanos) / 1_000_000);
            spentNanos += nanos.getAsLong() - startNanos;
            // Early, so that the next slice is due by the time that this one ends.
            if (spentNanos >= SLICE_NANOS / 2 || !callers.isEmpty()) {
                askForNextSlice();
            }
        }

        void begin() {
            spentNanos = 0;
            while (!callers.isEmpty() && spentNanos < SLICE_NANOS) {
                run(callers.remove());
            }
        }
    }

    private final Slice leases = new Slice();
    private final Slice others = new Slice();
    private final LongSupplier nanos;
    private final Consumer<Runnable> afterSockets;
    private boolean nextSliceIsDue;

    /** @param afterSockets runs a step on the loop, once that has looked at its sockets */
    BodyTurns(LongSupplier nanos, Consumer<Runnable> afterSockets) {
        this.nanos = nanos;
        this.afterSockets = afterSockets;
    }

    /** Unless it returns false, it runs the work now or later, with the milliseconds for which that waited. */
    boolean offer(boolean aboutLeases, String caller, LongConsumer work) {
        Slice slice = aboutLeases ? leases : others;
        Waiting arrival = new Waiting(work, nanos.getAsLong());
        if (slice.callers.isEmpty() && slice.spentNanos < SLICE_NANOS) {
            slice.run(arrival);
            return true;
        }
        Waiting oldest = slice.callers.oldestOf(caller);
        if (oldest != null
                && arrival.sinceNanos - oldest.sinceNanos > LONGEST_WAIT_NANOS
                && slice.callers.sizeOf(caller) >= ALWAYS_QUEUED) {
            return false;
        }
        slice.callers.add(caller, arrival);
        return true;
    }

    private void askForNextSlice() {
        if (!nextSliceIsDue) {
            nextSliceIsDue = true;
            afterSockets.accept(() -> {
                nextSliceIsDue = false;
                leases.begin();
                others.begin();
            });
        }
    }
}
