package dev.tollgate.trino;

import dev.tollgate.model.Actual;
import dev.tollgate.sizing.Sizes;
import dev.tollgate.sizing.Usage;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Learns what statements use from their completion events. */
final class Learner {
    private static final int MAX_RUNNING = 100_000;

    private record Running(String shape, double gb) {}

    private final Sizes sizes;

    /** By ID, without its site, which is chosen later. */
    private final Map<String, Running> running = new LinkedHashMap<>();

    Learner(Sizes sizes) {
        this.sizes = sizes;
    }

    /** What like statements used, if any has finished. {@code gb} is the size of its tables. */
    synchronized @Nullable Usage expect(String id, Statement statement, double gb) {
        Running run = new Running(statement.shape(), gb);
        running.put(id, run);
        if (running.size() > MAX_RUNNING) {
            running.remove(running.keySet().iterator().next());
        }
        return sizes.estimate(run.shape(), gb);
    }

    /** A query that failed or was cancelled says nothing of a whole run. Some connectors count no bytes. */
    synchronized void ended(String id, boolean finished, Actual actual, double seconds) {
        Running run = running.remove(LeaseIds.withoutSite(id));
        if (run != null && finished && actual.coreS() != null) {
            double readGb = actual.gb() == null || actual.gb() == 0 ? run.gb() : actual.gb();
            sizes.learn(run.shape(), run.gb(), new Usage(actual.coreS(), seconds, readGb));
        }
    }
}
