package dev.tollgate.spark.run;

import dev.tollgate.model.Speed;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** The cores that one stage's tasks are using, kept within what it may use now. A part of a core counts as a whole one. */
final class Cores {
    /** Amounts that differ by less are the same. */
    private static final double ROUNDING = 1e-3;

    /** How soon a job that waits learns of a higher speed. */
    private static final long POLL_MS = 20;

    /** Cores for one Spark job, until it ends. */
    final class Grant implements AutoCloseable {
        final int count;

        /** Whether they are all that was wanted, and none can be taken back. */
        final boolean lasts;

        private final String site;

        private Grant(String site, int count, boolean lasts) {
            this.site = site;
            this.count = count;
            this.lasts = lasts;
        }

        @Override
        public void close() {
            synchronized (Cores.this) {
                inUse.merge(site, -count, Integer::sum);
                Cores.this.notifyAll();
            }
        }
    }

    private final Map<String, Long> reservedMillicores;
    private final Supplier<Speed> speed;
    private final Map<String, Integer> inUse = new HashMap<>();

    Cores(Map<String, Long> reservedMillicores, Supplier<Speed> speed) {
        this.reservedMillicores = reservedMillicores;
        this.speed = speed;
    }

    /** Whether its cores may change while it runs. */
    boolean followSpare() {
        return speed.get().floor() < 1;
    }

    /** Waits for one, and takes as many of the wanted ones as are free. */
    synchronized Grant take(String site, int wanted) throws InterruptedException {
        int free;
        while ((free = free(site)) <= 0) {
            wait(POLL_MS);
        }
        int count = Math.min(wanted, free);
        int used = inUse.merge(site, count, Integer::sum);
        int reserved = whole(reservedMillicores.getOrDefault(site, 0L) / 1e3);
        return new Grant(site, count, !followSpare() || (count == wanted && used <= reserved));
    }

    private int free(String site) {
        Speed now = speed.get();
        int allowed = now.speed() > 0 ? Math.max(1, whole(now.cores().getOrDefault(site, 0.0))) : 0;
        return allowed - inUse.getOrDefault(site, 0);
    }

    private static int whole(double cores) {
        return (int) Math.ceil(cores - ROUNDING);
    }
}
