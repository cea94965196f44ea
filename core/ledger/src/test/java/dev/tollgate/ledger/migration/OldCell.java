package dev.tollgate.ledger.migration;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A running ledger of 0.4.0 and its log. It owns a site of 100 cores, and has a standing share of 50 of a quota that the other
 * cell owns. This release's ledger counts as that one did at level 3, as long as it is never restored.
 */
final class OldCell {
    static final ClusterConfig CHARTER = ClusterConfig.found(
                    new Topology(
                            List.of(new Site("far", "a", 1, 100), new Site("own", "b", 1, 100)),
                            List.of(new Link("far", "own", 1, 0, 80)),
                            List.of(new TenantLimit("t", 100.0, null, null))),
                    List.of(
                            new Cell("a", List.of("far"), List.of("far")),
                            new Cell("b", List.of("own"), List.of("own"))))
            .foundedAt(FeatureLevel.THREE);
    static final int SITE = new Estate(CHARTER).siteIndex("own");
    static final Entry LAPSE = new Entry.TermOver(0, Long.MAX_VALUE);

    private static final int QUOTA = new Estate(CHARTER).resourceIndex(Resource.coreQuotaName("t"));

    /** A ledger that began at one of the checkpoints, and has applied the log since. */
    record Migrated(Ledger ledger, MemoryHistory history, LedgerMigration migration) {
        /** As this release's first leader does. */
        Applied open() {
            return ledger.apply(Batch.opening(2, 0));
        }
    }

    /** As 0.4.0 wrote it, after that many batches. */
    record Checkpoint(Snapshot ledger, int batches) {}

    final MemoryHistory history = new MemoryHistory();
    final Ledger ledger = new Ledger(Snapshot.founding(CHARTER, 1), history);
    final List<Batch> log = new ArrayList<>();

    OldCell() {
        apply();
        apply(new Entry.Lent(QUOTA, 1, 100_000), new Entry.OpenShares(CHARTER.version(), List.of(QUOTA)));
    }

    Applied apply(Entry... entries) {
        Batch batch = new Batch(1, log.size(), 0, List.of(entries));
        log.add(batch);
        return ledger.apply(batch);
    }

    /** A refused admission is followed by a rejection, as it is by a leader. */
    boolean admit(String id, String tenant, int cores, String replaces) {
        Entry.Admit admit = admission(id, tenant, cores, replaces);
        if (apply(admit).outcomes().get(0) instanceof Outcome.Refused) {
            apply(new Entry.Reject(
                    admit.query(), new Decision.Rejection(id, Reasons.NO_CAPACITY, true, null, List.of(), "Full.")));
            return false;
        }
        return true;
    }

    static Entry.Admit admission(String id, String tenant, int cores, String replaces) {
        Query query = Query.of(id, 10, List.of(Input.of(List.of("own"), 1, cores)))
                .withTenant(tenant)
                .withLeaseS(30)
                .withReplaces(replaces);
        Placement placement = new Placement(
                List.of(new Placement.Part(0, 1, "own", List.of("own"), List.of("own"))),
                new Placement.Reserved(Map.of("own", cores * 1000L), Map.of()),
                0);
        return new Entry.Admit(query, new Decision.Admission(id, placement, 0, 1));
    }

    /** A query of 12 replaces one of 8. If it comes on to the share only at a renewal, the line counts for 20. */
    void line(String id, boolean countsTwice) {
        admit(id + "-old", "t", 8, null);
        for (int filler = 0; countsTwice && filler < 10; filler++) {
            admit(id + filler, "t", 4, null);
        }
        admit(id, "t", 12, id + "-old");
        for (int filler = 0; countsTwice && filler < 10; filler++) {
            apply(new Entry.Complete(id + filler, null));
        }
        apply(new Entry.Renew(id));
    }

    Checkpoint checkpoint() {
        Snapshot full = ledger.snapshot();
        List<Snapshot.ReplacedLease> replaced = full.replaced().stream()
                .map(old -> new Snapshot.ReplacedLease(
                        old.lease(), old.successor(), old.resumedUntilMs(), old.holderNames(), null))
                .toList();
        return new Checkpoint(
                new Snapshot(
                        full.log(),
                        full.topology(),
                        full.queries(),
                        full.loans(),
                        full.clockMs(),
                        full.leases(),
                        replaced),
                log.size());
    }

    Migrated migrate(Checkpoint from) {
        MemoryHistory copy = new MemoryHistory();
        history.events().stream().limit(from.ledger.lastSeq()).forEach(copy::append);
        List<Batch> since = List.copyOf(log.subList(from.batches, log.size()));
        AtomicInteger read = new AtomicInteger(from.batches);
        LedgerMigration migration = LedgerMigration.of(
                from.ledger,
                reader -> log.subList(read.getAndSet(log.size()), log.size()).forEach(reader));
        Ledger restored = new Ledger(from.ledger, copy, migration);
        since.forEach(restored::apply);
        return new Migrated(restored, copy, migration);
    }
}
