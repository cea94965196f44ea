package dev.tollgate.replica.activity;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The heap that live leases take, in all and by tenant. One thread adds, and any may read without waiting. */
public final class LeaseBytes {
    private final Map<String, AtomicLong> byTenant = new ConcurrentHashMap<>();
    private final AtomicLong total = new AtomicLong();

    void add(String tenant, long bytes) {
        AtomicLong held = byTenant.get(tenant);
        if (held == null) {
            byTenant.put(tenant, new AtomicLong(bytes));
        } else if (held.addAndGet(bytes) == 0) {
            byTenant.remove(tenant);
        }
        total.addAndGet(bytes);
    }

    public long total() {
        return total.get();
    }

    public long of(String tenant) {
        AtomicLong held = byTenant.get(tenant);
        return held == null ? 0 : held.get();
    }
}
