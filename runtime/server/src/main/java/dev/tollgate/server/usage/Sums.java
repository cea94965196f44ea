package dev.tollgate.server.usage;

import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Meter;
import dev.tollgate.ledger.usage.Usage;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A history's sums. A query counts for dozens of accounts among millions, so finding each on disk as its events come is far too
 * slow. Events become postings instead, which are sorted by tenant, and each tenant's are summed together later.
 *
 * <pre>
 * history --Meter--> OpenBlock --block ends--> PostingTable --Fold, when Shelves says--> SheetTable
 *
 * a sheet at some time = the sheet at its shelf's last cut before
 *                      + the postings of the blocks since, made again from the history if they have been dropped
 *                      + the postings of the block that the time is in
 * </pre>
 */
final class Sums implements AutoCloseable {
    private static final int PAGE_EVENTS = 1000;

    /** Each tenant's chunk costs a write, and a read in each fold. So blocks grow with their tenants, up to fourfold. */
    private static final int EVENTS_PER_TENANT = 8;

    private static final int MOST_GROWTH = 4;

    /** The folds of the shelves with short periods, or with long ones. A long fold takes minutes, and must not hold up the others. */
    private final class Lane {
        private final Predicate<Shelves.Cut> has;

        /** In blocks. New blocks come before a fold, until it is this late. */
        private final int mostDelay;

        private @Nullable Fold fold;

        Lane(Predicate<Shelves.Cut> has, int mostDelay) {
            this.has = has;
            this.mostDelay = mostDelay;
        }

        /** Makes the cuts that are due up to that block. False if the time is up first. */
        boolean foldThrough(long lastBlock, BooleanSupplier timeIsUp) {
            while ((fold == null ? store.shelves.firstDueBlock(has) : fold.block()) <= lastBlock) {
                if (fold == null) {
                    long block = store.shelves.firstDueBlock(has);
                    Map<Integer, Shelves.Cut> due = store.shelves.dueWith(block, has);
                    long after = due.values().stream()
                            .mapToLong(Shelves.Cut::block)
                            .min()
                            .orElseThrow();
                    if (!remake(after, block, timeIsUp)) {
                        return false;
                    }
                    fold = new Fold(store, sizes, history.chronology, due, block, store.postings.between(after, block));
                }
                if (!fold.advance(timeIsUp)) {
                    return false;
                }
                fold = null;
                store.postings.dropThrough(store.shelves.oldestCutBlock());
            }
            return true;
        }
    }

    private final Store store;
    private final DatedHistory history;
    private final Sizes sizes;
    private final RecentHoldings recent;
    private final LookUps lookUps;

    /** The block after the last. */
    private @Nullable Draft tip;

    /** Whether the tip last stopped at the history's end. */
    private boolean tipIsAtEnd;

    private final List<Lane> lanes;

    /** By their times. */
    private final Lately<Long, Draft> edges;

    /** By their numbers, dropped blocks that are being made again. */
    private final Lately<Long, Draft> remade;

    Sums(Store store, DatedHistory history, Sizes sizes) {
        this.store = store;
        this.history = history;
        this.sizes = sizes;
        recent = new RecentHoldings(store.codec, sizes.holdingsBytes());
        lookUps = new LookUps(history, recent, sizes);
        edges = new Lately<>(sizes.keptForReports());
        remade = new Lately<>(sizes.keptForReports());
        int longPeriod = sizes.longestPeriod() / 8;
        lanes = List.of(
                new Lane(cut -> cut.period() < longPeriod, longPeriod / 2),
                new Lane(cut -> cut.period() >= longPeriod, sizes.longestPeriod() / 2));
    }

    boolean isOfThisHistory() {
        Blocks.Block last = store.blocks.lastBefore(Long.MAX_VALUE);
        return last.number() == 0 || last.lastEventHash() == history.hash(last.end());
    }

    /** Returns whether more is due when the time is up. */
    boolean work(BooleanSupplier timeIsUp) {
        edges.expire();
        if (!reach(Long.MAX_VALUE, timeIsUp)) {
            return true;
        }
        for (Lane lane : lanes) {
            if (!lane.foldThrough(tip().before().number(), timeIsUp)) {
                return true;
            }
        }
        remade.expire();
        store.postings.dropThrough(store.shelves.oldestCutBlock());
        return false;
    }

    /** Takes the events before that time. False if the time is up first, and a later call goes on from there. */
    boolean reach(long timeMs, BooleanSupplier timeIsUp) {
        while (tip().meter().mark().timeMs() < timeMs) {
            Draft draft = tip();
            for (Lane lane : lanes) {
                if (!lane.foldThrough(draft.before().number() - lane.mostDelay, timeIsUp)) {
                    return false;
                }
            }
            Draft.Stop stop = draft.fill(timeMs, () -> isFull(draft), timeIsUp);
            tipIsAtEnd = stop == Draft.Stop.NO_MORE_EVENTS;
            if (stop != Draft.Stop.BLOCK_IS_FULL) {
                return stop != Draft.Stop.TIME_IS_UP;
            }
            endBlock(draft);
            if (timeIsUp.getAsBoolean()) {
                return false;
            }
        }
        return true;
    }

    private Draft tip() {
        if (tip == null) {
            tip = draftAfter(store.blocks.lastBefore(Long.MAX_VALUE), null);
        }
        return tip;
    }

    /** @param meter one that has stopped at that block's end, if there is any. A new one must read the topology. */
    private Draft draftAfter(Blocks.Block before, @Nullable Meter meter) {
        return new Draft(
                before,
                meter != null ? meter : history.meterAfter(before.end(), recent, lookUps),
                new OpenBlock(before.number() + 1, store, history.chronology),
                history,
                Math.min(PAGE_EVENTS, sizes.blockEvents()));
    }

    private boolean isFull(Draft draft) {
        long events = draft.lastSeq() - draft.before().end().seq();
        long wanted = Math.min(
                (long) EVENTS_PER_TENANT * draft.postings().tenants(), (long) MOST_GROWTH * sizes.blockEvents());
        return events >= Math.max(sizes.blockEvents(), wanted)
                || draft.postings().bytes() >= sizes.blockBytes();
    }

    /**
     * The block is stored first, since its hash vouches for all that follows from its events. Shelves that are stored with every
     * block are folded from the heap, so a cell with few accounts never stores a posting.
     */
    private void endBlock(Draft draft) {
        OpenBlock postings = draft.postings();
        Blocks.Block block = new Blocks.Block(
                postings.number,
                draft.meter().mark(),
                history.hash(draft.meter().mark()));
        store.blocks.add(block, draft.newParents());
        postings.sites.store();
        postings.links.store();
        store.shelves.open(postings.shelves, block.number());
        store.tables.commit();
        tip = draftAfter(block, draft.meter());
        Map<Integer, Shelves.Cut> due = store.shelves.dueWith(block.number(), cut -> cut.block() == block.number() - 1);
        new Fold(store, sizes, history.chronology, due, block.number(), postings.chunks()).advance(() -> false);
        if (store.shelves.oldestCutBlock() < block.number()) {
            store.postings.put(postings);
            store.tables.commit();
        }
    }

    /** Sees that the postings are stored which those views need. False if the time is up first. */
    boolean prepare(List<View> views, BooleanSupplier timeIsUp) {
        views.forEach(view ->
                store.postings.keepForReport(view.cutBlock, view.edge.block().number()));
        return views.stream()
                .allMatch(view -> remake(view.cutBlock, view.edge.block().number(), timeIsUp));
    }

    private boolean remake(long after, long last, BooleanSupplier timeIsUp) {
        for (long block = after + 1; block <= last; block++) {
            if (!store.postings.has(block) && (!remake(block, timeIsUp) || timeIsUp.getAsBoolean())) {
                return false;
            }
        }
        return true;
    }

    private boolean remake(long number, BooleanSupplier timeIsUp) {
        Draft begun = remade.take(number);
        Draft draft = begun != null ? begun : draftAfter(store.blocks.numbered(number - 1), null);
        Blocks.Block block = store.blocks.numbered(number);
        Draft.Stop stop =
                draft.fill(Long.MAX_VALUE, () -> draft.lastSeq() == block.end().seq(), timeIsUp);
        if (stop == Draft.Stop.TIME_IS_UP) {
            remade.put(number, draft);
            return false;
        } else if (stop != Draft.Stop.BLOCK_IS_FULL) {
            throw new IllegalStateException(
                    "The history ends before event " + block.end().seq() + ".");
        }
        store.postings.put(draft.postings());
        store.tables.commit();
        remade.put(number + 1, draftAfter(block, draft.meter()));
        return true;
    }

    /** That time, or a later one, must just have been {@link #reach reached}. Null if the time is up first. */
    @Nullable
    Edge edgeAt(long timeMs, boolean hasEnded, BooleanSupplier timeIsUp) {
        long tipMs = tip().meter().mark().timeMs();
        if (tipMs < timeMs) {
            return tip().edge(timeMs, hasEnded && tipIsAtEnd ? tipMs : timeMs);
        }
        Draft begun = edges.take(timeMs);
        Draft draft = begun != null ? begun : draftAfter(store.blocks.lastBefore(timeMs), null);
        edges.put(timeMs, draft);
        return draft.fill(timeMs, () -> false, timeIsUp) == Draft.Stop.TIME_IS_UP ? null : draft.edge(timeMs, timeMs);
    }

    List<Usage.Parents> parentsUpTo(Edge edge) {
        List<Usage.Parents> all = store.blocks.parentsUpTo(edge.block().end().seq());
        all.addAll(edge.newParents());
        return all;
    }

    View view(Breakdown by, Edge edge) {
        return new View(store, by, edge, history.chronology);
    }

    @Override
    public void close() {
        store.tables.close();
    }
}
