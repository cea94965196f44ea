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
 * claimed piece by piece, and the leader never waits for a helper that has not begun.
 */
final class PlannerPool {
    private static final int MOST_HELPERS = 3;

    private final int helpers;
    private final Executor threads;

    /** The replica's other threads need most of the cores. */
    PlannerPool(int cores) {
        helpers = Math.min(MOST_HELPERS, cores / 2 - 1);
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
    void share(int pieces, List<IntConsumer> hands) {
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
        /** The pieces and the caller arrive. It spins for a moment before it sleeps. */
        final Phaser done;

        volatile @Nullable Throwable fault;

        private final AtomicInteger nextHand = new AtomicInteger();
        private final AtomicInteger nextPiece = new AtomicInteger();
        private final int pieces;
        private final List<IntConsumer> hands;

        Job(int pieces, List<IntConsumer> hands) {
            done = new Phaser(pieces + 1);
            this.pieces = pieces;
            this.hands = hands;
        }

        void work() {
            int hand = nextHand.getAndIncrement();
            for (int piece; hand < hands.size() && (piece = nextPiece.getAndIncrement()) < pieces; ) {
                try {
                    hands.get(hand).accept(piece);
                } catch (RuntimeException | Error thrown) {
                    fault = thrown;
                }
                done.arrive();
            }
        }
    }
}
