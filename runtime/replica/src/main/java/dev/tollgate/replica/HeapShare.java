package dev.tollgate.replica;

import dev.tollgate.admission.LeaseMemory;
import dev.tollgate.replica.activity.LeaseBytes;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** The part of the heap that leases may fill. Every replica holds them all, so the cell's smallest heap counts. */
public final class HeapShare implements LeaseMemory {
    /** The rest is for the copies that a checkpoint, a new leader or a refill makes, for the log, and for the collector. */
    private static final int HEAP_PER_LEASE_BYTE = 3;

    private final Supplier<LeaseBytes> leases;
    private final Map<String, Long> heapBytes = new HashMap<>();
    private volatile long limitBytes;

    HeapShare(String self, Supplier<LeaseBytes> leases) {
        this.leases = leases;
        reported(self, Runtime.getRuntime().maxMemory());
    }

    /** Takes note of the heap of one of the cell's replicas. */
    public synchronized void reported(String replica, long bytes) {
        heapBytes.put(replica, bytes);
        limitBytes = Collections.min(heapBytes.values()) / HEAP_PER_LEASE_BYTE;
    }

    public long limitBytes() {
        return limitBytes;
    }

    public long usedBytes() {
        return leases.get().total();
    }

    @Override
    public long freeBytes() {
        return limitBytes - usedBytes();
    }

    @Override
    public long bytesOf(String tenant) {
        return leases.get().of(tenant);
    }
}
