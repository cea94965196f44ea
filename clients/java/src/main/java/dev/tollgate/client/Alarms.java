package dev.tollgate.client;

import io.vertx.core.Vertx;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Coarse timers that ring early and never late, so that renewals that fall due together share a batch. */
final class Alarms {
    private static final long SLOT_US = 100_000;

    private final Vertx vertx;
    private final Map<Long, List<Runnable>> bySlot = new HashMap<>();

    Alarms(Vertx vertx) {
        this.vertx = vertx;
    }

    void by(long deadlineUs, Runnable task) {
        bySlot.computeIfAbsent(deadlineUs / SLOT_US, this::arm).add(task);
    }

    private List<Runnable> arm(long slot) {
        List<Runnable> tasks = new ArrayList<>();
        vertx.setTimer(Math.max(1, (slot * SLOT_US - ClientClock.micros()) / 1000), timer -> {
            bySlot.remove(slot);
            tasks.forEach(Runnable::run);
        });
        return tasks;
    }
}
