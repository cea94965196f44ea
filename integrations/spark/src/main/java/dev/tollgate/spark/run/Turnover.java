package dev.tollgate.spark.run;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Where an application's own statements are getting cores. If a site is full while they are, it has a line that moves. To
 * move scans away from it would spread the overload to the links and the other sites, and add the work of moving.
 */
final class Turnover {
    private final Duration recent;
    private final Map<String, Long> admittedNanos = new ConcurrentHashMap<>();

    Turnover(Duration recent) {
        this.recent = recent;
    }

    void admitted(Collection<String> sites, long nowNanos) {
        sites.forEach(site -> admittedNanos.put(site, nowNanos));
    }

    boolean isAtAll(Collection<String> sites, long nowNanos) {
        return sites.stream().map(admittedNanos::get).allMatch(at -> at != null && nowNanos - at < recent.toNanos());
    }
}
