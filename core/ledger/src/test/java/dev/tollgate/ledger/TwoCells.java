package dev.tollgate.ledger;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** The ledger of eu, which owns fra and borrows iad. Each site has 100 cores. */
final class TwoCells {
    static final int FRA = 0;
    static final int IAD = 1;
    static final int EU = 0;
    static final int NA = 1;
    static final long DAY_MS = 86_400_000;

    final MemoryHistory history = new MemoryHistory();
    Ledger ledger;
    long dateMs;
    private long seq;

    TwoCells(int featureLevel, TenantLimit... tenants) {
        Topology topology = new Topology(
                List.of(new Site("fra", "eu", 1, 100), new Site("iad", "na", 1, 100)),
                List.of(new Link("fra", "iad", 1, 0.05, 80)),
                List.of(tenants));
        ledger = new Ledger(Snapshot.founding(ClusterConfig.found(topology).foundedAt(featureLevel), EU), history);
        ledger.apply(Batch.opening(1, 0));
    }

    static Entry.Admit admit(String id, String site, double cores, double leaseS, String replaces, double usd) {
        Query query = Query.of(id, 10, List.of(Input.of(List.of(site), 1, cores)))
                .withLeaseS(leaseS)
                .withReplaces(replaces);
        Placement placement = new Placement(
                List.of(new Placement.Part(0, 1, site, List.of(site), List.of(site))),
                new Placement.Reserved(Map.of(site, Math.round(cores * 1000)), Map.of()),
                usd);
        return new Entry.Admit(query, new Decision.Admission(id, placement, 0, 1));
    }

    /** Each entry meets a ledger that was read back from its snapshot, so that nothing rests on what that leaves out. */
    Outcome apply(Entry entry) {
        ledger = new Ledger(ledger.snapshot(), history);
        return ledger.apply(new Batch(1, ++seq, dateMs, List.of(entry)))
                .outcomes()
                .get(0);
    }

    void applyAll(List<Entry> entries) {
        ledger.apply(new Batch(1, ++seq, dateMs, entries));
    }

    void pass(double seconds) {
        applyAll(Collections.nCopies((int) (seconds * 4), new Entry.Tick(Ledger.MAX_TICK_MS)));
    }

    Estate estate() {
        return ledger.books().estate();
    }

    double reservedCores(int resource) {
        return ledger.books().reserved()[resource] / 1e3;
    }

    double loanedCores(int resource, int borrower) {
        return ledger.books().loans().outstanding(resource, borrower) / 1e3;
    }
}
