package dev.tollgate.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Coarse timers that ring early and never late, so that renewals that fall due together share a batch. */
final class Alarms {
    private static final long SLOT_US = 100_000;

    private final Loop loop;
    private final Map<Long, List<Runnable>> bySlot = new HashMap<>();

    Alarms(Loop loop) {
        this.loop = loop;
    }

    void by(long deadlineUs, Runnable task) {
        bySlot.computeIfAbsent(deadlineUs / SLOT_US, this::arm).add(task);
    }

    private List<Runnable> arm(long slot) {
        List<Runnable> tasks = new ArrayList<>();
        loop.after(slot * SLOT_US - loop.micros(), () -> {
            bySlot.remove(slot);
            tasks.forEach(Runnable::run);
        });
        return tasks;
    }
}
