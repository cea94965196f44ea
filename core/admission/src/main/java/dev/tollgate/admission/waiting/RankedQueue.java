package dev.tollgate.admission.waiting;

import dev.tollgate.admission.attempts.Attempt;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Queries in their {@link FairOrder}, which keeps changing between tenants but never within one. */
final class RankedQueue {
    private final FairOrder order;
    private final Map<String, NavigableSet<Attempt>> byTenant = new LinkedHashMap<>();

    RankedQueue(FairOrder order) {
        this.order = order;
    }

    void add(Attempt attempt) {
        byTenant.computeIfAbsent(attempt.query.tenant(), tenant -> new TreeSet<>(FairOrder.WITHIN_A_TENANT))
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
            first = first == null || order.goesBefore(own.first(), first) ? own.first() : first;
        }
        return first;
    }
}
