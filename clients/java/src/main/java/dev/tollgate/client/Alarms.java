package dev.tollgate.client;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Coarse timers that ring early and never late, so that renewals that fall due together share a batch. */
final class Alarms {
    private static final long SLOT_US = 100_000;

    private final Loop loop;
    private final NavigableMap<Long, List<Runnable>> bySlot = new TreeMap<>();
    private boolean watching;

    Alarms(Loop loop) {
        this.loop = loop;
    }

    void by(long deadlineUs, Runnable task) {
        bySlot.computeIfAbsent(deadlineUs / SLOT_US, this::arm).add(task);
        watchForSuspend();
    }

    static boolean ringsNoLater(long deadlineUs, long thanUs) {
        return deadlineUs / SLOT_US <= thanUs / SLOT_US;
    }

    private List<Runnable> arm(long slot) {
        loop.after(slot * SLOT_US - loop.micros(), () -> ring(slot));
        return new ArrayList<>();
    }

    private void ring(long slot) {
        List<Runnable> tasks = bySlot.remove(slot);
        if (tasks != null) {
            tasks.forEach(Runnable::run);
        }
    }

    /** The loop's timers stop while the machine is suspended, and its clock does not, so they would ring late. */
    private void watchForSuspend() {
        if (!watching && !bySlot.isEmpty()) {
            watching = true;
            loop.after(SLOT_US, () -> {
                watching = false;
                List.copyOf(bySlot.headMap(loop.micros() / SLOT_US).keySet()).forEach(this::ring);
                watchForSuspend();
            });
        }
    }
}
