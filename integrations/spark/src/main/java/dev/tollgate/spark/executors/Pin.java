package dev.tollgate.spark.executors;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.settings.Settings;
import java.io.Serializable;
import java.util.List;
import org.apache.spark.SparkEnv;

/**
 * Where tasks must run, and how many of them at once.
 *
 * @param hosts those of the site that have executors
 */
public record Pin(Settings.Site site, List<String> hosts, int cores) implements Serializable {
    public Pin withCores(int other) {
        return new Pin(site, hosts, other);
    }

    /** A second guard, after {@link HeldTaskSet}. */
    void check() {
        String host = SparkEnv.get().blockManager().blockManagerId().host();
        if (!site.has(host)) {
            throw new PlacementException(
                    "A task for " + site.name() + " was started on " + host + ", and did not run.");
        }
    }
}
