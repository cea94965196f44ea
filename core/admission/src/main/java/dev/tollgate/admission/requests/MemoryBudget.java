package dev.tollgate.admission.requests;

import dev.tollgate.admission.LeaseMemory;
import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.FairShare;
import dev.tollgate.model.Footprint;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** Bounds the memory of a cell's undecided queries and live leases, and shares it fairly among tenants. */
public final class MemoryBudget {
    /** Every undecided query counts as at least this, which covers the leader's own notes on it. */
    public static final int ORDINARY_BYTES = 2 << 10;

    /** What a leader holds for a lease, apart from its query's and its placement's lists and texts. */
    private static final long LEASE_BYTES = 1000;

    private static final int ORDINARY_QUERIES = 100_000;
    /** For what queries take beyond that. It is counted apart, so that bulky ones shut no ordinary one out. */
    private static final long EXCESS_BYTES = 64 << 20;

    /** A tenant can resize though it and one other have had their shares, and still leaves some for a newcomer. */
    private static final int HELD_PER_FREE_TO_RESIZE = 128;

    private record Pool(FairShare queries, FairShare excessBytes) {
        Pool() {
            this(FairShare.givingOneTenant(ORDINARY_QUERIES), FairShare.ofTotal(EXCESS_BYTES));
        }
    }

    /** Queries that may wait can stay for a day, so they have a pool of their own. */
    private final Pool waiting = new Pool();

    private final Pool prompt = new Pool();
    private final LeaseMemory leases;
    private final LongSupplier bytesOfReplacedLeases;
    private final ToLongFunction<String> replacedBytesOf;
    private final ToLongFunction<String> endedBytesOf;
    private final Map<String, Long> undecidedBytesOf = new HashMap<>();
    private long undecidedBytes;

    public MemoryBudget(
            LeaseMemory leases,
            LongSupplier bytesOfReplacedLeases,
            ToLongFunction<String> replacedBytesOf,
            ToLongFunction<String> endedBytesOf) {
        this.endedBytesOf = endedBytesOf;
        this.replacedBytesOf = replacedBytesOf;
        this.bytesOfReplacedLeases = bytesOfReplacedLeases;
        this.leases = leases;
    }

    /** About how much of a replica's heap the lease takes. */
    public static long leaseBytes(Query query, Placement placement) {
        return LEASE_BYTES + 2 * Footprint.of(query.id()) + Footprint.of(query) + Footprint.of(placement);
    }

    /** False if its tenant has had its share. */
    public boolean tryAdd(Attempt attempt) {
        Pool pool = attempt.mayWait() ? waiting : prompt;
        String tenant = attempt.tenant;
        long excess = Math.max(0, attempt.footprint - ORDINARY_BYTES);
        if (!fitsBesideLeases(attempt, ORDINARY_BYTES + excess) || !pool.queries.tryTake(tenant, 1)) {
            return false;
        }
        if (excess > 0 && !pool.excessBytes.tryTake(tenant, excess)) {
            pool.queries.giveBack(tenant, 1);
            return false;
        }
        attempt.bytes = ORDINARY_BYTES + excess;
        count(tenant, attempt.bytes);
        return true;
    }

    void remove(Attempt attempt) {
        Pool pool = attempt.mayWait() ? waiting : prompt;
        pool.queries.giveBack(attempt.tenant, 1);
        long excess = attempt.bytes - ORDINARY_BYTES;
        if (excess > 0) {
            pool.excessBytes.giveBack(attempt.tenant, excess);
        }
        count(attempt.tenant, -attempt.bytes);
    }

    /** A tenant's replacements have a share of their own, so that one that has had its first can still resize. A quote needs none. */
    private boolean fitsBesideLeases(Attempt attempt, long bytes) {
        String tenant = attempt.tenant;
        long replacedBytes = bytesOfReplacedLeases.getAsLong();
        long held = attempt.isQuote
                ? 0
                : leases.bytesOf(tenant) + endedBytesOf.applyAsLong(tenant) + undecidedBytesOf.getOrDefault(tenant, 0L);
        long left = leases.freeBytes() - replacedBytes - undecidedBytes - bytes;
        if (!attempt.replaces || attempt.isQuote) {
            return held + bytes <= FairShare.HELD_PER_FREE * left;
        }
        return replacedBytesOf.applyAsLong(tenant) + bytes <= FairShare.HELD_PER_FREE * left
                && held + bytes <= HELD_PER_FREE_TO_RESIZE * left;
    }

    private void count(String tenant, long bytes) {
        undecidedBytes += bytes;
        undecidedBytesOf.merge(tenant, bytes, (held, more) -> held + more == 0 ? null : held + more);
    }
}
