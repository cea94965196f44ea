package dev.tollgate.admission.state;

import dev.tollgate.admission.Backlog;
import java.util.HashMap;
import java.util.Map;

/**
 * The one rule by which load is shed: when something runs short, the tenants that hold most of it are refused first. A
 * tenant may hold at most eight times what it leaves free. So one alone can have eight ninths, and however many press,
 * some is left for one that holds little. This is the dynamic threshold of shared switch buffers. Any thread may call it.
 */
public final class FairShare {
    public static final int HELD_PER_FREE = 8;

    private static final class Holding {
        long amount;
    }

    private final long capacity;
    private final Map<String, Holding> byTenant = new HashMap<>();
    private long total;

    private FairShare(long capacity) {
        this.capacity = capacity;
    }

    public static FairShare ofTotal(long capacity) {
        return new FairShare(capacity);
    }

    /** One of which a tenant can have this much while it is alone. */
    public static FairShare givingOneTenant(long most) {
        return new FairShare(most + most / HELD_PER_FREE);
    }

    /** If it returns true, {@link #giveBack} the amount later. */
    public synchronized boolean tryTake(String tenant, long amount) {
        Holding holding = byTenant.get(tenant);
        long held = holding == null ? 0 : holding.amount;
        if (held + amount > HELD_PER_FREE * (capacity - total - amount)) {
            return false;
        }
        if (holding == null) {
            holding = new Holding();
            byTenant.put(tenant, holding);
        }
        holding.amount += amount;
        total += amount;
        return true;
    }

    public synchronized void giveBack(String tenant, long amount) {
        Holding holding = byTenant.get(tenant);
        total -= amount;
        if (holding != null && (holding.amount -= amount) == 0) {
            byTenant.remove(tenant);
        }
    }

    /** How many hold any of it. */
    public synchronized int tenants() {
        return byTenant.size();
    }

    /** Whether {@link Backlog} blames the tenant for what is held. */
    public synchronized boolean isHeavy(String tenant, long modest) {
        Holding holding = byTenant.get(tenant);
        return holding != null && Backlog.blames(holding.amount, total, byTenant.size(), modest);
    }
}
