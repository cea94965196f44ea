package dev.tollgate.replica.raft.replication;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.RaftPeerId;
import org.jspecify.annotations.Nullable;

/**
 * Which line carries one follower's requests. They begin on gRPC, move to a wire once the follower has offered one, and go back
 * to gRPC at any fault of the wire. One thread calls at a time.
 */
final class Lines {
    private static final long FIRST_REDIAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LONGEST_REDIAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Followers outbound;
    private final RaftPeerId follower;
    private final Line.Listener listener;
    private @Nullable GrpcLine grpc;
    private @Nullable WireLine wire;
    private boolean onWire;
    private long dialledNanos;
    private long dialFromNanos = System.nanoTime();
    private long redialNanos = FIRST_REDIAL_NANOS;

    Lines(Followers outbound, RaftPeerId follower, Line.Listener listener) {
        this.outbound = outbound;
        this.follower = follower;
        this.listener = listener;
    }

    GrpcLine grpc() throws IOException {
        if (grpc == null) {
            grpc = new GrpcLine(outbound.grpc(), follower, listener);
        }
        return grpc;
    }

    boolean isOnWire() {
        return onWire;
    }

    boolean has(Line line) {
        return line.equals(wire) || line.equals(grpc);
    }

    /**
     * Null while entries must wait. They move to the wire only when none is under way on gRPC, which they might overtake. They go
     * only to the process that the polls have reached, since only that one is known to count.
     */
    @Nullable
    Line forEntries(boolean underWay) throws IOException {
        Long process = wire == null ? null : wire.incarnation();
        if (process == null) {
            return grpc();
        }
        if (!outbound.reaches(follower.toString(), process)) {
            return onWire ? null : grpc();
        }
        onWire |= !underWay;
        return onWire ? wire : null;
    }

    /** On an idle wire they show that it still works. A busy one may be held up by the follower's disk. */
    Line forHeartbeat() throws IOException {
        return wire != null && wire.isIdle() && wire.incarnation() != null ? wire : grpc();
    }

    /** Null unless there is a wire that has stopped answering, or leads to a process that no longer answers to the name. */
    @Nullable
    Line stale() {
        if (wire == null) {
            return null;
        }
        Long process = wire.incarnation();
        return wire.isOverdue() || (process != null && !outbound.reaches(follower.toString(), process)) ? wire : null;
    }

    /** The follower has said that it takes wires. */
    void offered() {
        if (wire == null && System.nanoTime() - dialFromNanos >= 0) {
            dialledNanos = System.nanoTime();
            try {
                wire = outbound.dial(follower.toString(), listener);
            } catch (IOException noSocket) {
                pauseDialling();
            }
        }
    }

    /** Closes one of these lines. True if it is the one that carried the entries. */
    boolean drop(Line line) {
        line.close();
        if (line.equals(grpc)) {
            grpc = null;
            return !onWire;
        }
        boolean carried = onWire;
        wire = null;
        onWire = false;
        pauseDialling();
        return carried;
    }

    /** A wire that fails has its entries sent again, so one that keeps failing is tried ever less often. */
    private void pauseDialling() {
        long now = System.nanoTime();
        if (now - dialledNanos > LONGEST_REDIAL_NANOS) {
            redialNanos = FIRST_REDIAL_NANOS;
        }
        dialFromNanos = now + redialNanos;
        redialNanos = Math.min(LONGEST_REDIAL_NANOS, 2 * redialNanos);
    }

    void close() {
        if (wire != null) {
            drop(wire);
        }
        if (grpc != null) {
            drop(grpc);
        }
    }
}
