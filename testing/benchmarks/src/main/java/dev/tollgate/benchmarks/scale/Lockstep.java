package dev.tollgate.benchmarks.scale;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs the cells side by side. Each may go on up to the first moment at which another's next message could reach it. */
final class Lockstep {
    private static final long LONGEST_RUN = 50 * StandInSettings.MS;
    private static final int NONE = -1;

    private final List<StandInCell> cells;
    private final StandInEstate world;
    private final int threads;
    private final long[] clocks;
    private final long[] horizons;
    private final boolean[] running;
    private boolean failed;

    Lockstep(List<StandInCell> cells, StandInEstate world, int threads) {
        this.cells = cells;
        this.world = world;
        this.threads = threads;
        clocks = new long[cells.size()];
        horizons = new long[cells.size()];
        running = new boolean[cells.size()];
    }

    void runUntil(long end) throws InterruptedException, ExecutionException {
        ExecutorService pool = Executors.newFixedThreadPool(threads);
        try {
            List<Callable<Boolean>> workers = new ArrayList<>();
            while (workers.size() < threads) {
                workers.add(() -> work(end));
            }
            for (Future<Boolean> worker : pool.invokeAll(workers)) {
                worker.get();
            }
        } finally {
            pool.shutdown();
        }
    }

    private boolean work(long end) throws InterruptedException {
        try {
            for (int cell = take(end); cell != NONE; cell = take(end)) {
                cells.get(cell).runTo(horizons[cell]);
                giveBack(cell, horizons[cell]);
            }
            return true;
        } catch (RuntimeException | Error fault) {
            stopAll();
            throw fault;
        }
    }

    private synchronized void stopAll() {
        failed = true;
        notifyAll();
    }

    private synchronized void giveBack(int cell, long reached) {
        running[cell] = false;
        clocks[cell] = reached;
        notifyAll();
    }

    /** The cell that is furthest behind and can go on, or none once all are at the end. */
    private synchronized int take(long end) throws InterruptedException {
        while (!failed && Arrays.stream(clocks).anyMatch(clock -> clock < end)) {
            int best = NONE;
            for (int cell = 0; cell < clocks.length; cell++) {
                if (!running[cell] && (best == NONE || clocks[cell] < clocks[best])) {
                    horizons[cell] = horizon(cell, end);
                    best = horizons[cell] > clocks[cell] ? cell : best;
                }
            }
            if (best != NONE) {
                running[best] = true;
                return best;
            }
            wait();
        }
        return NONE;
    }

    private long horizon(int cell, long end) {
        long horizon = Math.min(end, clocks[cell] + LONGEST_RUN);
        for (int other = 0; other < clocks.length; other++) {
            horizon = other == cell ? horizon : Math.min(horizon, clocks[other] + world.delay(cell, other));
        }
        return horizon;
    }
}
