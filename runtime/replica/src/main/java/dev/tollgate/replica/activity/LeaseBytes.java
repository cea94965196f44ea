package dev.tollgate.replica.activity;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The heap that live leases take, in all and by tenant. One thread adds, and any may read without waiting. */
public final class LeaseBytes {
    private final Map<String, Long> byTenant = new ConcurrentHashMap<>();
    private final AtomicLong total = new AtomicLong();

    void add(String tenant, long bytes) {
        byTenant.merge(tenant, bytes, (held, more) -> held + more == 0 ? null : held + more);
        total.addAndGet(bytes);
    }

    public long total() {
        return total.get();
    }

    public long of(String tenant) {
        return byTenant.getOrDefault(tenant, 0L);
    }
}
