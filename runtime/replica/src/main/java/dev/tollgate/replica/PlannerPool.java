package dev.tollgate.replica;

import dev.tollgate.admission.SideWork;
import dev.tollgate.replica.store.Threads;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Threads that plan for the leader's, about a millisecond at a time. Waking a thread can take much of that, so work is
 * claimed piece by piece, and a leader that joins in never waits for a helper that has not begun.
 */
public final class PlannerPool {
    /** Below this, waking helpers would only add to a query's wait. */
    public static final double MOST_OWN_PLANNING = 0.1;

    private static final int MOST_HELPERS = 7;

    /** The leader books drafts as they end, so it is woken after so many, unless it is awake. */
    static final int PIECES_PER_CALL = 24;

    /** Fewer are not worth a turn of the leader. */
    private static final int FEWEST_PIECES_TOLD = 8;

    private final int helpers;
    private final Runnable onProgress;
    private final ThreadPoolExecutor threads;

    /**
     * The replica's other threads need some of the cores, though helpers work only in short spurts.
     *
     * @param onProgress run by the thread that ends a job's last piece, and now and then before
     */
    public PlannerPool(int cores, Runnable onProgress) {
        this.onProgress = onProgress;
        helpers = Math.min(MOST_HELPERS, cores * 3 / 4 - 1);
        int size = Math.max(1, helpers);
        // Only calls for help with jobs that are over can fill the queue, and those are the oldest.
        threads = new ThreadPoolExecutor(
                size,
                size,
                10,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(2 * size * size),
                Threads.named("planner"),
                new ThreadPoolExecutor.DiscardOldestPolicy());
        threads.allowCoreThreadTimeOut(true);
    }

    /** As {@link dev.tollgate.admission.Outbox#mostOwnPlanning}. */
    public double mostOwnPlanning() {
        return helpers > 0 ? MOST_OWN_PLANNING : Double.POSITIVE_INFINITY;
    }

    /** As {@link dev.tollgate.admission.Outbox#beginSideBySide}. Finishing throws what a hand threw, once all are done. */
    public SideWork begin(int pieces, List<IntConsumer> hands) {
        List<IntConsumer> others = hands.subList(1, Math.max(1, Math.min(helpers + 1, hands.size())));
        Job job = new Job(pieces, hands.get(0), !others.isEmpty());
        wake(job, others);
        return job;
    }

    /** A wake-up costs the waker as much as a plan, so the leader wakes one helper, which wakes the rest. */
    private void wake(Job job, List<IntConsumer> hands) {
        if (!hands.isEmpty()) {
            threads.execute(() -> {
                if (job.isUnderWay()) {
                    hands.subList(1, hands.size()).forEach(hand -> threads.execute(() -> job.work(hand)));
                }
                job.work(hands.get(0));
            });
        }
    }

    private final class Job implements SideWork {
        /** The last piece and the caller arrive. It spins for a moment before it sleeps. */
        private final Phaser done = new Phaser(2);

        private final AtomicInteger nextPiece = new AtomicInteger();
        private final AtomicInteger unfinished;
        private final AtomicIntegerArray hasEnded;
        private final int pieces;
        private final IntConsumer callersHand;
        private final boolean helped;
        private volatile @Nullable Throwable fault;
        private int endedInARow;

        Job(int pieces, IntConsumer callersHand, boolean helped) {
            this.pieces = pieces;
            this.callersHand = callersHand;
            this.helped = helped;
            hasEnded = new AtomicIntegerArray(pieces);
            unfinished = new AtomicInteger(pieces);
        }

        void work(IntConsumer hand) {
            for (int piece; (piece = nextPiece.getAndIncrement()) < pieces; ) {
                try {
                    hand.accept(piece);
                } catch (RuntimeException | Error thrown) {
                    fault = thrown;
                }
                hasEnded.setRelease(piece, 1);
                int left = unfinished.decrementAndGet();
                if (left == 0) {
                    done.arrive();
                }
                if (left % PIECES_PER_CALL == 0) {
                    onProgress.run();
                }
            }
        }

        @Override
        public boolean isUnderWay() {
            return helped && unfinished.get() > 0;
        }

        @Override
        public int ended() {
            while (endedInARow < pieces && hasEnded.get(endedInARow) != 0) {
                endedInARow++;
            }
            return endedInARow - endedInARow % FEWEST_PIECES_TOLD;
        }

        @Override
        public void finish() {
            work(callersHand);
            if (pieces > 0) {
                done.arriveAndAwaitAdvance();
            }
            if (fault != null) {
                throw new IllegalStateException("A shared piece of work failed.", fault);
            }
        }
    }
}
