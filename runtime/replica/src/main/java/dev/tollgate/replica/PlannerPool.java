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
 * Threads that plan for the leader's, about a millisecond at a time. Waking a thread can take much of that, so work is
 * claimed piece by piece, and the leader never waits for a helper that has not begun.
 */
public final class PlannerPool {
    private static final int MOST_HELPERS = 7;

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

    /** As {@link dev.tollgate.admission.Outbox#beginSideBySide}. Finishing throws what a hand threw, once all are done. */
    public Runnable begin(int pieces, List<IntConsumer> hands) {
        Job job = new Job(pieces);
        wake(job, hands.subList(1, Math.max(1, Math.min(helpers + 1, hands.size()))));
        return () -> {
            job.work(hands.get(0));
            job.done.arriveAndAwaitAdvance();
            if (job.fault != null) {
                throw new IllegalStateException("A shared piece of work failed.", job.fault);
            }
        };
    }

    /** A wake-up costs the waker as much as a plan, so the leader wakes one helper, which wakes the rest. */
    private void wake(Job job, List<IntConsumer> hands) {
        if (!hands.isEmpty()) {
            threads.execute(() -> {
                hands.subList(1, hands.size()).forEach(hand -> threads.execute(() -> job.work(hand)));
                job.work(hands.get(0));
            });
        }
    }

    private static final class Job {
        /** The pieces and the caller arrive. It spins for a moment before it sleeps. */
        final Phaser done;

        volatile @Nullable Throwable fault;
        private final AtomicInteger nextPiece = new AtomicInteger();
        private final int pieces;

        Job(int pieces) {
            done = new Phaser(pieces + 1);
            this.pieces = pieces;
        }

        void work(IntConsumer hand) {
            for (int piece; (piece = nextPiece.getAndIncrement()) < pieces; ) {
                try {
                    hand.accept(piece);
                } catch (RuntimeException | Error thrown) {
                    fault = thrown;
                }
                done.arrive();
            }
        }
    }
}
