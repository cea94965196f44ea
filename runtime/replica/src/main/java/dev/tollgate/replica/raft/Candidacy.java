package dev.tollgate.replica.raft;

import java.util.concurrent.TimeUnit;

/** Who should stand, among those that the restart rule allows to. It only saves time: no promise rests on it. */
final class Candidacy {
    /** When a whole cell starts, the others give the preferred replica this long to win. */
    private static final long HEAD_START_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

    /** Two pre-votes within this time have probably crossed on the way. */
    private static final long CROSSING_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

    /** A candidate that cannot win must not hold up one that can, so it seldom insists. */
    private static final long INSIST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Members members;
    private long behindAtNanos = System.nanoTime();
    private long stoodAtNanos = behindAtNanos - CROSSING_NANOS;
    private long insistedAtNanos = behindAtNanos - INSIST_PAUSE_NANOS;

    Candidacy(Members members) {
        this.members = members;
    }

    synchronized void stillBehind() {
        behindAtNanos = System.nanoTime();
    }

    synchronized boolean stand() {
        long now = System.nanoTime();
        if (!members.self().equals(members.preferred()) && now - behindAtNanos < HEAD_START_NANOS) {
            return false;
        }
        stoodAtNanos = now;
        return true;
    }

    /** Whether to refuse a rival's pre-vote. If two candidates both went on, they would split the vote. */
    synchronized boolean insistAgainst(String rival) {
        long now = System.nanoTime();
        boolean outranks = members.outranks(members.self(), rival);
        if (!outranks || now - stoodAtNanos > CROSSING_NANOS || now - insistedAtNanos < INSIST_PAUSE_NANOS) {
            return false;
        }
        insistedAtNanos = now;
        return true;
    }
}
