package dev.tollgate.server.usage;

import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Grouping;
import dev.tollgate.ledger.usage.Posting;
import dev.tollgate.model.Chronology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings some shelves' sheets up to the end of a block, one tenant at a time, and then cuts those shelves there. Each version
 * that it stores is right by itself, so a fold that a crash ends is simply made again.
 */
final class Fold {
    private static final int COMMIT_BYTES = 1 << 20;

    /** Storing an account costs as much as reading this many. */
    private static final int READS_PER_WRITE = 8;

    /** Each period is this many times the one before. Every period in use costs a pass over the postings, so there are few. */
    private static final int NEXT_PERIOD = 4;

    /** A fold on a guess may be this share of its whole allowance ahead of its postings, since tenants differ. */
    private static final double SLACK = 1 / 16.0;

    /** Sheets that are read back at more accounts than this for each posting had better be summed a few keys at a time. */
    private static final int MOST_READS_PER_BOOKING = 16;

    /** A query counts for many labels, so their shelves must be this many times as thrifty. */
    private static final int THRIFT_OF_LABELS = 4;

    private static final List<Breakdown> BY_TENANT = List.of(
            new Breakdown(Grouping.TENANT, null),
            new Breakdown(Grouping.TENANT_SITE, null),
            new Breakdown(Grouping.TENANT_LINK, null));

    private static final class Shelf {
        final int number;
        final Shelves.Cut cut;
        final long events;

        /** In accounts. */
        double cost;

        Shelf(int number, Shelves.Cut cut, long events) {
            this.number = number;
            this.cut = cut;
            this.events = events;
        }
    }

    private record Open(Shelf shelf, SheetTable.Loaded loaded) {}

    private final Store store;
    private final Sizes sizes;
    private final Chronology chronology;
    private final Chunks chunks;
    private final long block;
    private final @Nullable Shelf[] due = new Shelf[Shelves.COUNT];
    private final List<Shelf> left = new ArrayList<>();
    private long postings;

    private @Nullable String tenant;
    private int part;
    private @Nullable List<Open> ofTenant;
    private final Map<String, List<Open>> ofLabels = new HashMap<>();

    /** Of the sheets in {@link #ofLabels}. */
    private long heldAccounts;

    private long readAccounts;
    private long bookings;

    /** The keys that this pass over the tenant's postings sums. Null is no bound, and one pass nearly always does. */
    private @Nullable String fromKey;

    private @Nullable String beforeKey;

    Fold(Store store, Sizes sizes, Chronology chronology, Map<Integer, Shelves.Cut> cuts, long block, Chunks chunks) {
        this.store = store;
        this.sizes = sizes;
        this.chronology = chronology;
        this.chunks = chunks;
        this.block = block;
        long lastSeq = store.blocks.numbered(block).end().seq();
        cuts.forEach((number, cut) -> {
            Shelf shelf = new Shelf(
                    number,
                    cut,
                    lastSeq - store.blocks.numbered(cut.block()).end().seq());
            due[number] = shelf;
            left.add(shelf);
        });
        tenant = chunks.tenantAfter(null);
    }

    long block() {
        return block;
    }

    /** Returns whether it has ended. */
    boolean advance(BooleanSupplier timeIsUp) {
        while (tenant != null && !left.isEmpty()) {
            for (Chunks.Chunk chunk : chunks.read(tenant, part)) {
                book(tenant, chunk);
            }
            if (++part == chunks.parts()) {
                endPass();
            }
            if (store.tables.pendingBytes() >= COMMIT_BYTES) {
                store.tables.commit();
            }
            if (timeIsUp.getAsBoolean()) {
                return false;
            }
        }
        left.forEach(shelf -> store.shelves.put(shelf.number, new Shelves.Cut(block, period(shelf), false)));
        store.tables.commit();
        return true;
    }

    private void endPass() {
        storeLabels();
        if (ofTenant != null) {
            store(ofTenant);
        }
        ofTenant = null;
        part = 0;
        fromKey = beforeKey;
        beforeKey = null;
        if (fromKey == null) {
            tenant = chunks.tenantAfter(tenant);
        } else {
            store.tables.commit();
        }
    }

    private void book(String payer, Chunks.Chunk chunk) {
        int place = 0;
        for (Posting posting : store.codec.read(payer, chunk.postings(), this::isWanted)) {
            long position = SheetTable.position(chunk.block(), place++);
            if (fromKey == null) {
                postings++;
                ofTenant = ofTenant == null ? load(BY_TENANT) : ofTenant;
                for (Open open : ofTenant) {
                    open.loaded.book(position, posting, null, chronology);
                }
            }
            for (Posting.Label label : posting.labels()) {
                book(label, position, posting);
            }
        }
    }

    private boolean isWanted(String key) {
        return (fromKey == null || key.compareTo(fromKey) >= 0)
                && (beforeKey == null || key.compareTo(beforeKey) < 0)
                && (due[Shelves.of(Grouping.LABEL, key)] != null || due[Shelves.of(Grouping.LABEL_SITE, key)] != null);
    }

    private void book(Posting.Label label, long position, Posting posting) {
        List<Open> sheets = ofLabels.get(label.key());
        if (sheets == null) {
            if (!isWanted(label.key())) {
                return;
            }
            sheets = load(List.of(
                    new Breakdown(Grouping.LABEL, label.key()), new Breakdown(Grouping.LABEL_SITE, label.key())));
            ofLabels.put(label.key(), sheets);
            for (Open open : sheets) {
                heldAccounts += open.loaded.heapAccounts();
                readAccounts += open.loaded.accountsRead();
            }
        }
        for (Open open : sheets) {
            heldAccounts -= open.loaded.heapAccounts();
            open.loaded.book(position, posting, label.value(), chronology);
            heldAccounts += open.loaded.heapAccounts();
        }
        bookings++;
        if (heldAccounts > sizes.foldAccounts() && ofLabels.size() > 1) {
            makeRoom();
        }
    }

    /** A tenant may have any number of keys, and a thousand values at every site for each. */
    private void makeRoom() {
        if (readAccounts > MOST_READS_PER_BOOKING * bookings) {
            beforeKey = List.copyOf(new TreeSet<>(ofLabels.keySet())).get(ofLabels.size() / 2);
        }
        storeLabels();
        store.tables.commit();
    }

    private List<Open> load(List<Breakdown> breakdowns) {
        List<Open> sheets = new ArrayList<>();
        for (Breakdown by : breakdowns) {
            Shelf shelf = due[Shelves.of(by.grouping(), by.labelKey())];
            if (shelf != null) {
                sheets.add(new Open(shelf, store.sheets.load(by, tenant, shelf.cut.block(), block)));
            }
        }
        return sheets;
    }

    private void storeLabels() {
        ofLabels.values().forEach(this::store);
        ofLabels.clear();
        heldAccounts = 0;
        readAccounts = 0;
        bookings = 0;
    }

    private void store(List<Open> sheets) {
        for (Open open : sheets) {
            Shelf shelf = open.shelf;
            shelf.cost += open.loaded.accountsToStore() + (double) open.loaded.accountsRead() / READS_PER_WRITE;
            if (due[shelf.number] != null && isTooSoon(shelf)) {
                int period = Math.min(sizes.longestPeriod(), NEXT_PERIOD * shelf.cut.period());
                store.shelves.put(shelf.number, new Shelves.Cut(shelf.cut.block(), period, true));
                due[shelf.number] = null;
                left.remove(shelf);
            }
            if (due[shelf.number] != null) {
                open.loaded.store();
            }
        }
    }

    /** Only a fold shows how many accounts have changed. So it gives a shelf up as soon as they are clearly too many. */
    private boolean isTooSoon(Shelf shelf) {
        double allowedEvents = shelf.cut.guessed() ? postings + SLACK * shelf.events : NEXT_PERIOD * shelf.events;
        return shelf.cut.period() < sizes.longestPeriod() && eventsWorth(shelf) > allowedEvents;
    }

    private double eventsWorth(Shelf shelf) {
        return shelf.cost * sizes.eventsPerAccount() * (shelf.number < Shelves.OF_TENANTS ? 1 : THRIFT_OF_LABELS);
    }

    /** The shortest in which as many events come as the accounts of this fold need. */
    private int period(Shelf shelf) {
        double blocks = eventsWorth(shelf) / shelf.events * (block - shelf.cut.block());
        int period = 1;
        while (period < blocks && period < sizes.longestPeriod()) {
            period *= NEXT_PERIOD;
        }
        return Math.min(period, sizes.longestPeriod());
    }
}
