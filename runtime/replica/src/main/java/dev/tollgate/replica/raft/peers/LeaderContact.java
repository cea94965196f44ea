package dev.tollgate.replica.raft.peers;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** When this replica last heard from a leader. Ratis's own figure also counts any pre-vote that it has granted. */
public final class LeaderContact {
    /**
     * The last sign of a leader.
     *
     * @param leader null if there has been none, or the sign was only a candidate's request for a vote
     */
    public record Sign(@Nullable String leader, long atNanos) {}

    private static final int MOST_DOUBLINGS = 4;
    public static final int MOST_PATIENCE = 1 << MOST_DOUBLINGS;

    private volatile Sign last = new Sign(null, System.nanoTime());
    private volatile @Nullable Sign foundGone = last;
    private volatile long connectionEndedNanos = last.atNanos;
    private volatile boolean everLed;
    private final AtomicLong electionTerm = new AtomicLong();
    private final AtomicInteger elections = new AtomicInteger();
    private final Faltering faltering = new Faltering();

    public void heardFrom(String leader) {
        Sign before = last;
        Sign sign = new Sign(leader, System.nanoTime());
        last = sign;
        if (leader.equals(before.leader)) {
            faltering.heardAfter(
                    TimeUnit.NANOSECONDS.toMillis(sign.atNanos - before.atNanos),
                    TimeUnit.NANOSECONDS.toMillis(sign.atNanos));
        }
        everLed = true;
        elections.set(0);
    }

    /** An election is under way, and its winner needs time to be heard. */
    public void awaitElection(long term) {
        last = new Sign(null, System.nanoTime());
        if (electionTerm.getAndAccumulate(term, Math::max) < term) {
            elections.incrementAndGet();
        }
    }

    /** How many times the usual time an election is given. It doubles with each that fails, since votes wait for disks. */
    public int patience() {
        return 1 << Math.min(MOST_DOUBLINGS, Math.max(0, elections.get() - 1));
    }

    /** See {@link Faltering}. It is for a leader only, and not for a candidate. */
    public long allowanceMs() {
        return last.leader == null ? 0 : faltering.allowanceMs(TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    }

    /** This process has been held up, so the silence so far may be its own. */
    public void discountSilence() {
        Sign before = last;
        if (!before.equals(foundGone)) {
            last = new Sign(before.leader, System.nanoTime());
        }
    }

    /** Any replica's, since gRPC does not say whose. */
    public void connectionEnded() {
        connectionEndedNanos = System.nanoTime();
    }

    /** It counts only until the next sign. */
    public void foundGone(Sign sign) {
        foundGone = sign;
    }

    public Sign last() {
        return last;
    }

    /** Whether a connection has ended since the last sign, as the leader's does when its process dies. */
    public boolean interrupted() {
        return connectionEndedNanos - last.atNanos > 0;
    }

    public boolean hasHadLeader() {
        return everLed;
    }

    public PeerStatus.Contact now() {
        Sign sign = last;
        return new PeerStatus.Contact(
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sign.atNanos), sign.equals(foundGone));
    }
}
