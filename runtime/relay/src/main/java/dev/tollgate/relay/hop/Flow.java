package dev.tollgate.relay.hop;

import dev.tollgate.model.Weight;
import dev.tollgate.relay.link.SpareScheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One query's bytes on one of this node's outgoing links: how fast they go, and how many have gone. Bytes that a fault has
 * lost on the way must be sent again, so each fault adds to the link's allowance, though not to its {@link PaidCount}. What
 * reaches a site is limited there.
 */
final class Flow {
    /** Far above what a route's buffers hold. A holder can cause some faults itself, so there must be a limit. */
    static final long MOST_LOST_BYTES = 32 << 20;

    private static final ReadRoute.Tally NO_TALLY = new ReadRoute.Tally(0, 0);

    final boolean hasFloor;
    final double floorBytesPerS;
    final double firstSeenS = Passage.nowS();
    final Pacer pacer;
    final Window window;
    final FloorLine floor;

    private final Map<String, Receiver> receiversBySite = new HashMap<>(2);
    private final Map<List<String>, PaidCount> paidByRoute = new HashMap<>(2);

    private SpareScheduler.@Nullable Claim claim;

    /** Those sent, and those that open reads have yet to send. */
    private long bytes;

    /** What a reader's relay may have lost when it restarted. It is given back once a range is asked for, as to resume. */
    private long resumableBytes;

    /** One run of the relay at the end of a route. */
    final class Receiver {
        private final long tallyId;
        private int faults;
        private long confirmedBytes;
        private long sentBytes;
        private long unsentBytes;

        private Receiver(long tallyId) {
            this.tallyId = tallyId;
        }

        void sent(int more) {
            synchronized (Flow.this) {
                sentBytes += more;
                unsentBytes = Math.max(0, unsentBytes - more);
            }
        }

        void refund(long unsent) {
            synchronized (Flow.this) {
                long refunded = Math.min(unsent, unsentBytes);
                unsentBytes -= refunded;
                bytes -= refunded;
            }
        }
    }

    Flow(double bytesPerS) {
        pacer = new Pacer(bytesPerS);
        window = new Window(pacer);
        floor = new FloorLine(pacer);
        hasFloor = bytesPerS > 0;
        floorBytesPerS = bytesPerS;
    }

    /** Its reads share one place in the link's order, so more of them take no more spare. */
    synchronized SpareScheduler.Claim claimOn(
            OutgoingLink link, String tenant, double rank, @Nullable List<Weight> weights) {
        if (claim == null) {
            claim = link.claim(tenant, rank);
        }
        link.setWeights(claim, weights);
        return claim;
    }

    synchronized PaidCount paidCountOf(ReadRoute route) {
        return paidByRoute.computeIfAbsent(route.sites(), sites -> new PaidCount());
    }

    /** Counts a whole answer before its first byte, so that none is cut short for its size. Null if it does not fit. */
    synchronized @Nullable Receiver tryCount(long more, ReadRoute route, ReadRoute.Allowance allowance, boolean range) {
        Receiver receiver = receiverOf(route);
        receiver.confirmedBytes = Math.max(receiver.confirmedBytes, allowance.usedBytes());
        receiver.sentBytes = Math.max(receiver.sentBytes, receiver.confirmedBytes);
        if (range) {
            bytes -= resumableBytes;
            resumableBytes = 0;
        }
        bytes = Math.max(bytes, allowance.usedBytes());
        if (more > allowance.bytes() + excusedBytes((double) allowance.bytes()) - bytes) {
            return null;
        }
        bytes += more;
        receiver.unsentBytes += more;
        return receiver;
    }

    private Receiver receiverOf(ReadRoute route) {
        ReadRoute.Tally tally = Objects.requireNonNullElse(route.tally(), NO_TALLY);
        Receiver receiver = receiversBySite.get(route.last().site());
        if (receiver == null || receiver.tallyId != tally.id()) {
            if (receiver != null) {
                receiver.refund(receiver.unsentBytes);
                resumableBytes += Math.min(MOST_LOST_BYTES, receiver.sentBytes - receiver.confirmedBytes);
            }
            receiver = new Receiver(tally.id());
            receiversBySite.put(route.last().site(), receiver);
        }
        receiver.faults = Math.max(receiver.faults, tally.faults());
        return receiver;
    }

    /** One fault may hold up a whole allowance, since the sender may not yet know that the read is over. */
    private double excusedBytes(double allowedBytes) {
        long faults = receiversBySite.values().stream()
                .mapToLong(receiver -> receiver.faults)
                .sum();
        return Math.min(faults * allowedBytes, allowedBytes + MOST_LOST_BYTES);
    }
}
