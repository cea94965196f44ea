package dev.tollgate.replica;

import dev.tollgate.replica.store.Threads;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Threads that help the leader's through about a millisecond of work. Waking a thread can take much of that, so work is
 * claimed a little at a time, and the leader never waits for a helper that has not begun.
 */
public final class PlannerPool {
    private static final int MOST_HELPERS = 7;

    /** Hands that claimed single pieces would fight for the counter, and for neighbouring results. */
    private static final int CLAIMS_PER_JOB = 48;

    private final int helpers;
    private final Executor threads;

    /** The replica's other threads need some of the cores, though helpers work only in short spurts. */
    public PlannerPool(int cores) {
        helpers = Math.min(MOST_HELPERS, cores * 3 / 4 - 1);
        threads = new ThreadPoolExecutor(
                0,
                Math.max(1, helpers),
                10,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                Threads.named("planner"),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    /** As {@link dev.tollgate.admission.Outbox#sideBySide}. It throws what a hand threw, once all are done. */
    public void share(int pieces, List<IntConsumer> hands) {
        Job job = new Job(pieces, hands);
        for (int helper = 0; helper < Math.min(helpers, hands.size() - 1); helper++) {
            threads.execute(job::work);
        }
        job.work();
        job.done.arriveAndAwaitAdvance();
        if (job.fault != null) {
            throw new IllegalStateException("A shared piece of work failed.", job.fault);
        }
    }

    private static final class Job {
        /** The claims and the caller arrive. It spins for a moment before it sleeps. */
        final Phaser done;

        volatile @Nullable Throwable fault;

        private final AtomicInteger nextHand = new AtomicInteger();
        private final AtomicInteger nextPiece = new AtomicInteger();
        private final int pieces;
        private final int piecesPerClaim;
        private final List<IntConsumer> hands;

        Job(int pieces, List<IntConsumer> hands) {
            piecesPerClaim = pieces / CLAIMS_PER_JOB + 1;
            done = new Phaser((pieces + piecesPerClaim - 1) / piecesPerClaim + 1);
            this.pieces = pieces;
            this.hands = hands;
        }

        void work() {
            int hand = nextHand.getAndIncrement();
            for (int first; hand < hands.size() && (first = nextPiece.getAndAdd(piecesPerClaim)) < pieces; ) {
                try {
                    for (int piece = first; piece < Math.min(pieces, first + piecesPerClaim); piece++) {
                        hands.get(hand).accept(piece);
                    }
                } catch (RuntimeException | Error thrown) {
                    fault = thrown;
                }
                done.arrive();
            }
        }
    }
}
