package dev.tollgate.admission.waiting;

import dev.tollgate.admission.scheduling.Attempt;
import dev.tollgate.admission.scheduling.RunningQueries;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The order of waiting queries. Within a tenant the highest value goes first, and then the oldest. Of the tenants, the one
 * goes first that offers most value for each core that it would then hold, so a backlog cannot shut a small tenant out.
 */
final class RankedQueue {
    private static final Comparator<Attempt> WITHIN_A_TENANT = Comparator.<Attempt>comparingDouble(
                    attempt -> -attempt.value)
            .thenComparingLong(attempt -> attempt.arrivedAt);

    private final RunningQueries running;
    private final Map<String, NavigableSet<Attempt>> byTenant = new LinkedHashMap<>();

    RankedQueue(RunningQueries running) {
        this.running = running;
    }

    void add(Attempt attempt) {
        byTenant.computeIfAbsent(attempt.query.tenant(), tenant -> new TreeSet<>(WITHIN_A_TENANT))
                .add(attempt);
    }

    void remove(Attempt attempt) {
        NavigableSet<Attempt> own = byTenant.get(attempt.query.tenant());
        if (own != null && own.remove(attempt) && own.isEmpty()) {
            byTenant.remove(attempt.query.tenant());
        }
    }

    boolean isEmpty() {
        return byTenant.isEmpty();
    }

    @Nullable
    Attempt first() {
        Attempt first = null;
        for (NavigableSet<Attempt> own : byTenant.values()) {
            first = first == null || goesBefore(own.first(), first) ? own.first() : first;
        }
        return first;
    }

    boolean goesBefore(Attempt one, Attempt other) {
        int order = one.query.tenant().equals(other.query.tenant()) ? 0 : Double.compare(bid(other), bid(one));
        return (order != 0 ? order : WITHIN_A_TENANT.compare(one, other)) < 0;
    }

    private double bid(Attempt attempt) {
        return attempt.value / (1e-3 + running.coresOf(attempt.query.tenant()) + attempt.query.cores());
    }
}
