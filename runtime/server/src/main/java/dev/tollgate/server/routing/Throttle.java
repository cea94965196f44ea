package dev.tollgate.server.routing;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.state.FairShare;
import java.util.HashMap;
import java.util.Map;

/**
 * Refuses requests of one kind at this node while a cell is behind with them, so that the excess costs the cell nothing.
 * Tenants that have little open are refused last. One large batch, or an election at a modest rate, passes untouched.
 *
 * <p>The node may have a second's worth of the cell's answers open. While even the quickest answers are slow, they
 * have stood in a queue, and that allowance shrinks. Answers that are slow for their own reasons never shrink it.
 *
 * <p>A cell that was keeping up and then stops answering is most likely electing. Its next leader clears the backlog sooner
 * than refused callers come back, so the node may then keep a few seconds of its usual traffic open.
 */
final class Throttle {
    static final int ALWAYS_OPEN = 200;

    /** More tenants than this can be a flood, though each has next to nothing open. */
    static final int TENANTS_ALWAYS_OPEN = 500;

    private static final long SLOT_MS = 100;
    private static final int SLOTS_A_SECOND = 10;
    private static final long PATIENCE_MS = 1000;
    private static final long PATIENCE_WITH_A_QUEUE_MS = 400;
    private static final long AFTER_REFUSAL_MS = 20;
    /** Far less than the queue that a tenant has at a leader which refuses it, so that queue never runs dry. */
    private static final long AFTER_A_TENANTS_REFUSAL_MS = 90;

    private static final long TOLERATED_QUEUE_MS = 250;
    private static final long MOST_ALLOWANCE_MS = 1000;
    private static final long REGAINED_IN_A_SLOT_MS = 50;
    private static final double KEPT_IN_A_SLOT = 0.8;
    private static final long SILENCE_MS = 300;
    private static final long CALM_BEFORE_AN_ELECTION_MS = 2000;
    private static final int ELECTION_ALLOWANCE_S = 3;
    private static final long ELECTION_AND_BACKLOG_MS = 5000;

    private static final long UNKNOWN = Integer.MAX_VALUE;

    private final int[] decidedBySlot = new int[SLOTS_A_SECOND];
    private final FairShare shares = FairShare.ofTotal(Integer.MAX_VALUE);
    private final RetryWindow retries = new RetryWindow();
    /** Those that the leader is refusing. Of hundreds of nodes, none may have enough open to notice the flood by itself. */
    private final Map<String, Long> shedUntilMs = new HashMap<>();

    private long slot;
    private int decidedInLastSecond;
    private int open;
    private long quickestInSlotMs = UNKNOWN;

    /** The quickest answer since this node last had too few open to be the cause of a queue. */
    private long pathMs = UNKNOWN;

    private long allowanceMs = MOST_ALLOWANCE_MS;
    private boolean queueing;
    private long behindSinceMs;
    private long lastBehindMs = Long.MIN_VALUE / 2;
    private long refusedAtMs = Long.MIN_VALUE / 2;

    private long answeredAtMs = Long.MIN_VALUE / 2;
    /** In the second up to then, or 0 if the cell had lately been behind. */
    private int decidedWhileCalm;

    private long electionEndsAtMs = Long.MIN_VALUE / 2;
    private long electionAllowance;

    /** For a query that has had 429. If it returns true, call {@link #leaveAsRetry} with the answer. */
    synchronized boolean enterAsRetry(String tenant, long nowMs) {
        moveTo(nowMs);
        // The window is often far below a modest amount, so only a tenant with under half the mean may pass it.
        if ((!retries.hasRoom(nowMs) && (shares.isHeavy(tenant, 0) || retries.isOverrun())) || !enter(tenant, nowMs)) {
            return false;
        }
        retries.enter();
        return true;
    }

    synchronized void leaveAsRetry(String tenant, Answer answer, long enteredMs, long nowMs) {
        retries.leave();
        leave(tenant, answer, enteredMs, nowMs);
    }

    /** For each query that did not enter. Returns its {@code Retry-After}. */
    synchronized int refused(boolean again, long nowMs) {
        return retries.refused(again, nowMs);
    }

    /** If it returns true, call {@link #leave} with the answer. */
    synchronized boolean enter(String tenant, long nowMs) {
        moveTo(nowMs);
        long allowance = Math.max(decidedInLastSecond * allowanceMs / 1000, allowanceForAnElection(nowMs));
        boolean behind = open >= Math.max(ALWAYS_OPEN, allowance);
        if (behind) {
            behindSinceMs = nowMs - lastBehindMs > PATIENCE_MS / 2 ? nowMs : behindSinceMs;
            lastBehindMs = nowMs;
        }
        boolean full = (behind && nowMs - behindSinceMs > (queueing ? PATIENCE_WITH_A_QUEUE_MS : PATIENCE_MS))
                || (open >= ALWAYS_OPEN && nowMs - refusedAtMs < AFTER_REFUSAL_MS);
        boolean blamed = full
                && (shares.isHeavy(tenant, ALWAYS_OPEN)
                        || shares.tenants() >= Math.max(TENANTS_ALWAYS_OPEN, allowance));
        if (blamed || nowMs < shedUntilMs.getOrDefault(tenant, Long.MIN_VALUE) || !shares.tryTake(tenant, 1)) {
            return false;
        }
        open++;
        return true;
    }

    synchronized void leave(String tenant, Answer answer, long enteredMs, long nowMs) {
        moveTo(nowMs);
        open--;
        shares.giveBack(tenant, 1);
        if (answer instanceof Answer.Overloaded overloaded && !overloaded.cellsFault()) {
            refusedAtMs = nowMs;
            if (Answer.OVERLOADED.equals(answer)) {
                shedUntilMs.put(tenant, nowMs + AFTER_A_TENANTS_REFUSAL_MS);
            }
        } else if (!(answer instanceof Answer.Unavailable)) {
            decidedBySlot[Math.floorMod(slot, SLOTS_A_SECOND)]++;
            decidedInLastSecond++;
            quickestInSlotMs = Math.min(quickestInSlotMs, nowMs - enteredMs);
            long strainedAtMs = Math.max(electionEndsAtMs, Math.max(lastBehindMs, refusedAtMs));
            decidedWhileCalm = nowMs - strainedAtMs > CALM_BEFORE_AN_ELECTION_MS ? decidedInLastSecond : 0;
            answeredAtMs = nowMs;
        }
    }

    private long allowanceForAnElection(long nowMs) {
        if (decidedWhileCalm > 0 && open > 0 && nowMs - answeredAtMs > SILENCE_MS) {
            electionEndsAtMs = answeredAtMs + ELECTION_AND_BACKLOG_MS;
            electionAllowance = (long) ELECTION_ALLOWANCE_S * decidedWhileCalm;
            decidedWhileCalm = 0;
        }
        return nowMs < electionEndsAtMs ? electionAllowance : 0;
    }

    private void reviewAllowance() {
        if (quickestInSlotMs == UNKNOWN) {
            return;
        }
        retries.review(quickestInSlotMs, decidedInLastSecond);
        pathMs = open < ALWAYS_OPEN ? quickestInSlotMs : Math.min(pathMs, quickestInSlotMs);
        long toleratedMs = TOLERATED_QUEUE_MS + 2 * pathMs;
        queueing = quickestInSlotMs > toleratedMs;
        allowanceMs = Math.min(
                MOST_ALLOWANCE_MS,
                queueing
                        ? Math.max(toleratedMs, (long) (KEPT_IN_A_SLOT * allowanceMs))
                        : allowanceMs + REGAINED_IN_A_SLOT_MS);
        quickestInSlotMs = UNKNOWN;
    }

    private void moveTo(long nowMs) {
        long present = Math.floorDiv(nowMs, SLOT_MS);
        if (present > slot) {
            reviewAllowance();
            shedUntilMs.values().removeIf(untilMs -> untilMs <= nowMs);
        }
        for (slot = Math.max(slot, present - SLOTS_A_SECOND); slot < present; ) {
            int index = Math.floorMod(++slot, SLOTS_A_SECOND);
            decidedInLastSecond -= decidedBySlot[index];
            decidedBySlot[index] = 0;
        }
    }
}
