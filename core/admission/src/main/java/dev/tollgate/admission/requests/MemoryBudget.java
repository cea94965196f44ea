package dev.tollgate.admission.requests;

import dev.tollgate.admission.scheduling.Attempt;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Bounds the memory of a leader's undecided queries, and shares it fairly among tenants. */
public final class MemoryBudget {
    /** Every query counts as at least this, which covers the leader's own notes on it. */
    private static final long ORDINARY_BYTES = 2 << 10;

    private static final int ORDINARY_QUERIES = 100_000;
    /** For what queries take beyond that. It is counted apart, so that bulky ones shut no ordinary one out. */
    private static final long EXCESS_BYTES = 64 << 20;

    private static final long OBJECT_BYTES = 48;

    private record Pool(FairShare queries, FairShare excessBytes) {
        Pool() {
            this(FairShare.givingOneTenant(ORDINARY_QUERIES), FairShare.ofTotal(EXCESS_BYTES));
        }
    }

    /** Queries that may wait can stay for a day, so they have a pool of their own. */
    private final Pool waiting = new Pool();

    private final Pool prompt = new Pool();
    private int bulky;

    /** False if its tenant has had its share. */
    public boolean tryAdd(Attempt attempt) {
        Pool pool = attempt.mayWait() ? waiting : prompt;
        String tenant = attempt.query.tenant();
        if (!pool.queries.tryTake(tenant, 1)) {
            return false;
        }
        long excess = excess(attempt.query);
        if (excess > 0 && !pool.excessBytes.tryTake(tenant, excess)) {
            pool.queries.giveBack(tenant, 1);
            return false;
        }
        bulky += excess > 0 ? 1 : 0;
        return true;
    }

    void remove(Attempt attempt) {
        Pool pool = attempt.mayWait() ? waiting : prompt;
        pool.queries.giveBack(attempt.query.tenant(), 1);
        long excess = bulky == 0 ? 0 : excess(attempt.query);
        if (excess > 0) {
            pool.excessBytes.giveBack(attempt.query.tenant(), excess);
            bulky--;
        }
    }

    private static long excess(Query query) {
        long bytes = bytes(query.tenant()) + bytes(query.computeSites());
        for (Map.Entry<String, String> label : query.labels().entrySet()) {
            bytes += OBJECT_BYTES + bytes(label.getKey()) + bytes(label.getValue());
        }
        for (Input input : query.inputs()) {
            bytes += OBJECT_BYTES + bytes(input.name()) + bytes(input.group());
            bytes += bytes(input.sites()) + bytes(input.allowedSites());
        }
        return Math.max(0, bytes - ORDINARY_BYTES);
    }

    private static long bytes(@Nullable List<String> names) {
        long bytes = 0;
        for (int i = 0; names != null && i < names.size(); i++) {
            bytes += bytes(names.get(i));
        }
        return bytes;
    }

    private static long bytes(@Nullable String text) {
        return text == null || text.isEmpty() ? 0 : OBJECT_BYTES + (long) Character.BYTES * text.length();
    }
}
