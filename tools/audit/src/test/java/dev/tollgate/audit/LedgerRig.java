package dev.tollgate.audit;

import static dev.tollgate.audit.Fixtures.CELLS;
import static dev.tollgate.audit.Fixtures.SITES;
import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.Loans;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Event;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Random clients on two real ledgers, with loans, late and lost replies, an outage, and at most one planted bug. */
final class LedgerRig {
    enum Bug {
        NONE,
        IGNORES_CAPACITY,
        /** No bug, but memory that binds before the cores do. */
        NONE_WITH_MEMORY,
        OVERBOOKS_MEMORY,
        INVENTS_LOANS,
        RESTORES_OLD_DISK,
        READS_STALE_REPLICA,
        EXPIRES_EARLY,
        NEVER_EXPIRES,
        ADMITS_WITHOUT_PROBE
    }

    private static final int CORES = 40;
    private static final double MEMORY_GB = 50;
    private static final long STEP_MS = 20;

    private final Bug bug;
    private final Random random;
    private final int steps;
    private final Outage outage;
    private final Ledger[] ledgers = new Ledger[2];
    private final MemoryHistory[] histories = {new MemoryHistory(), new MemoryHistory()};
    private final List<Query> queries = new ArrayList<>();
    private final Consumer<Exchange> recorder;
    private final Audit audit = new Audit();
    private long nowMs = 1000;
    private long epoch;

    LedgerRig(Bug bug, long seed, int steps) {
        this.bug = bug;
        this.steps = steps;
        random = new Random(seed);
        recorder = audit.recorder("client");
        outage = Outage.ofSite("b", Fixtures.at(steps * STEP_MS / 4), Fixtures.at(steps * STEP_MS / 3));
        for (int cell = 0; cell < 2; cell++) {
            int cores = bug == Bug.IGNORES_CAPACITY ? 2 * CORES : CORES;
            ledgers[cell] = new Ledger(
                    Snapshot.founding(
                            hasMemory()
                                    ? Fixtures.charter(cores, bug == Bug.OVERBOOKS_MEMORY ? 2 * MEMORY_GB : MEMORY_GB)
                                    : Fixtures.charter(cores),
                            cell),
                    histories[cell]);
            apply(cell, new Entry.Barrier());
        }
    }

    AuditReport run() throws IOException {
        Snapshot backup = ledgers[0].snapshot();
        for (int step = 0; step < steps; step++) {
            nowMs += STEP_MS;
            for (int cell = 0; cell < 2 && bug != Bug.NEVER_EXPIRES; cell++) {
                apply(cell, new Entry.Tick(bug == Bug.EXPIRES_EARLY ? 3 * STEP_MS : STEP_MS));
            }
            backup = step == steps / 2 ? ledgers[0].snapshot() : backup;
            if (bug == Bug.RESTORES_OLD_DISK && step == steps / 2 + 100) {
                restore(backup);
            }
            act();
        }
        try (audit) {
            return audit.finish(Fixtures.source(this::published), List.of(outage));
        }
    }

    private void act() {
        int choice = queries.isEmpty() ? 0 : random.nextInt(10);
        if (choice < 2) {
            String id = "q" + queries.size() + "@" + SITES.get(random.nextInt(2));
            Query query = Fixtures.query(id, SITES.get(random.nextInt(2)), random.nextInt(8))
                    .withLeaseS(2);
            Input input = query.inputs().get(0);
            queries.add(
                    hasMemory()
                            ? query.withInputs(List.of(input.withResources(Map.of("memory_gb", 4 * input.cores()))))
                            : query);
            submit(queries.get(queries.size() - 1));
            return;
        }
        Query query = queries.get(queries.size() - 1 - random.nextInt(Math.min(40, queries.size())));
        String id = query.id();
        switch (choice) {
            case 2 -> submit(query);
            case 3, 4 -> ask(Op.RENEW, id, null, new Entry.Renew(id));
            case 5 -> ask(Op.GET, id, null, bug == Bug.READS_STALE_REPLICA ? new Entry.Barrier() : new Entry.Read(id));
            case 6 -> ask(Op.COMPLETE, id, null, new Entry.Complete(id, null));
            case 7 -> ask(Op.CANCEL, id, null, new Entry.Cancel(id));
            default -> moveLoan(random.nextInt(2));
        }
    }

    private boolean hasMemory() {
        return bug == Bug.NONE_WITH_MEMORY || bug == Bug.OVERBOOKS_MEMORY;
    }

    private void submit(Query query) {
        String site = query.inputs().get(0).sites().get(0);
        boolean down = site.equals("b") && outage.covers(nowMs * 1000, nowMs * 1000) && bug != Bug.ADMITS_WITHOUT_PROBE;
        if (!down) {
            apply(home(query.id()), new Entry.Admit(query, Fixtures.admission(query, site)));
        }
        ask(Op.SUBMIT, query.id(), query, new Entry.Reject(query, Fixtures.rejection(query.id())));
    }

    /** Each site's compute has the index of its cell. Each counter is heard some time after it is decided. */
    private void moveLoan(int owner) {
        int borrower = 1 - owner;
        Loans owners = ledgers[owner].books().loans();
        Loans borrowers = ledgers[borrower].books().loans();
        long invented = bug == Bug.INVENTS_LOANS ? 30_000 : 0;
        switch (random.nextInt(4)) {
            case 0 -> apply(owner, new Entry.Lent(owner, borrower, owners.lent(owner, borrower) + 8000));
            case 1 -> apply(borrower, new Entry.Lent(owner, borrower, owners.lent(owner, borrower) + invented));
            case 2 -> apply(borrower, new Entry.Returned(owner, borrower, borrowers.returned(owner, borrower) + 8000));
            default -> apply(owner, new Entry.Returned(owner, borrower, borrowers.returned(owner, borrower)));
        }
    }

    private void ask(Op op, String id, @Nullable Query query, Entry entry) {
        Outcome outcome = apply(home(id), entry);
        QueryRecord record = outcome instanceof Outcome.Found found
                ? found.record()
                : outcome instanceof Outcome.Settled
                        ? requireNonNull(histories[home(id)].find(id)).record()
                        : null;
        int status = record == null ? 404 : op == Op.RENEW && !record.held() ? 409 : 200;
        boolean lost = random.nextInt(20) == 0;
        long sentUs = nowMs * 1000 - delayUs();
        // A client that gives up may do so before its request arrives.
        long answeredUs = lost ? sentUs + delayUs() : nowMs * 1000 + delayUs();
        recorder.accept(
                new Exchange(op, id, query, "node", sentUs, answeredUs, lost ? 0 : status, lost ? null : record));
    }

    private long delayUs() {
        return random.nextInt(random.nextInt(10) == 0 ? 3_000_000 : 30_000);
    }

    private Outcome apply(int cell, Entry entry) {
        return ledgers[cell]
                .apply(new Batch(++epoch, 0, random.nextInt(), List.of(entry)))
                .outcomes()
                .get(0);
    }

    private void restore(Snapshot backup) {
        List<Event> kept = histories[0].events().subList(0, (int) backup.lastSeq());
        histories[0] = new MemoryHistory();
        kept.forEach(histories[0]::append);
        ledgers[0] = new Ledger(backup, histories[0]);
    }

    /** The history shows the true capacities, whatever the ledger was told. */
    private List<Event> published(String cell) {
        List<Event> events = histories[CELLS.indexOf(cell)].events();
        if (bug == Bug.IGNORES_CAPACITY) {
            events = new ArrayList<>(events);
            events.set(0, new Event.Amend(1, Fixtures.at(0), Fixtures.charter(CORES / 2)));
        } else if (bug == Bug.OVERBOOKS_MEMORY) {
            events = new ArrayList<>(events);
            events.set(0, new Event.Amend(1, Fixtures.at(0), Fixtures.charter(CORES, MEMORY_GB)));
        }
        return events;
    }

    private static int home(String id) {
        return id.endsWith("@a") ? 0 : 1;
    }
}
