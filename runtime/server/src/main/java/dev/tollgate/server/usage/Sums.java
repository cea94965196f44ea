package dev.tollgate.server.usage;

import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Grouping;
import dev.tollgate.ledger.usage.Meter;
import dev.tollgate.ledger.usage.Posting;
import dev.tollgate.ledger.usage.Sheet;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.model.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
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

    /** New blocks come before a fold, until it is this share of the longest period late. */
    private static final double MOST_DELAY = 1 / 8.0;

    private enum Stop {
        TIME_IS_REACHED,
        BLOCK_IS_FULL,
        NO_MORE_EVENTS,
        TIME_IS_UP
    }

    /** A block that is being made from the history. */
    private record Draft(Blocks.Block before, Meter meter, OpenBlock postings) {
        List<Usage.Parents> newParents() {
            return meter.newParents().stream()
                    .filter(parents -> parents.seq() > before.end().seq())
                    .toList();
        }
    }

    private final Store store;
    private final DatedHistory history;
    private final Sizes sizes;
    private final RecentHoldings recent;

    /** The block after the last. */
    private @Nullable Draft tip;

    /** Whether the tip last stopped at the history's end. */
    private boolean tipIsAtEnd;

    /** It has made a dropped block again, and may go on with the next. */
    private @Nullable Meter remaker;

    private @Nullable Fold fold;

    Sums(Store store, DatedHistory history, Sizes sizes) {
        this.store = store;
        this.history = history;
        this.sizes = sizes;
        recent = new RecentHoldings(store.codec, sizes.holdingsBytes());
    }

    boolean isOfThisHistory() {
        Blocks.Block last = store.blocks.lastBefore(Long.MAX_VALUE);
        return last.number() == 0 || last.lastEventHash() == history.hash(last.end());
    }

    /** Returns whether more is due when the time is up. */
    boolean work(BooleanSupplier timeIsUp) {
        if (!reach(Long.MAX_VALUE, timeIsUp, timeIsUp)
                || !foldThrough(tip().before.number(), timeIsUp)) {
            return true;
        }
        store.postings.dropThrough(store.shelves.oldestCutBlock());
        return false;
    }

    /** Takes the events before that time. False if the time is up first, and a later call goes on from there. */
    boolean reach(long timeMs, BooleanSupplier timeIsUp) {
        return reach(timeMs, timeIsUp, () -> false);
    }

    private boolean reach(long timeMs, BooleanSupplier timeIsUp, BooleanSupplier timeIsUpWithinBlock) {
        while (tip().meter.mark().timeMs() < timeMs) {
            Draft draft = tip();
            if (!foldThrough(draft.before.number() - (long) (MOST_DELAY * sizes.longestPeriod()), timeIsUp)) {
                return false;
            }
            Stop stop = fill(draft, timeMs, Long.MAX_VALUE, timeIsUpWithinBlock);
            tipIsAtEnd = stop == Stop.NO_MORE_EVENTS;
            if (stop != Stop.BLOCK_IS_FULL) {
                return stop != Stop.TIME_IS_UP;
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

    /** @param meter it is used if it has stopped at that block's end, since a new one must read the topology */
    private Draft draftAfter(Blocks.Block before, @Nullable Meter meter) {
        return new Draft(
                before,
                meter != null && meter.mark().equals(before.end()) ? meter : history.meterAfter(before.end(), recent),
                new OpenBlock(before.number() + 1, store, history.chronology));
    }

    /** @param lastSeq where the block has ended before, or {@link Long#MAX_VALUE} if its size is to end it */
    private Stop fill(Draft draft, long timeMs, long lastSeq, BooleanSupplier timeIsUp) {
        while (!isFull(draft, lastSeq)) {
            List<Event> page = history.read(draft.meter.mark().seq(), Math.min(PAGE_EVENTS, sizes.blockEvents()));
            if (page.isEmpty()) {
                return Stop.NO_MORE_EVENTS;
            }
            for (Event event : page) {
                if (event.concernsAQuery() && event.time().toEpochMilli() >= timeMs) {
                    return Stop.TIME_IS_REACHED;
                }
                Posting posting = draft.meter.add(event);
                if (posting != null) {
                    draft.postings.add(posting);
                }
                if (isFull(draft, lastSeq)) {
                    return Stop.BLOCK_IS_FULL;
                }
            }
            if (timeIsUp.getAsBoolean()) {
                return Stop.TIME_IS_UP;
            }
        }
        return Stop.BLOCK_IS_FULL;
    }

    private boolean isFull(Draft draft, long lastSeq) {
        if (lastSeq != Long.MAX_VALUE) {
            return draft.meter.mark().seq() >= lastSeq;
        }
        long events = draft.meter.mark().seq() - draft.before.end().seq();
        long wanted =
                Math.min((long) EVENTS_PER_TENANT * draft.postings.tenants(), (long) MOST_GROWTH * sizes.blockEvents());
        return events >= Math.max(sizes.blockEvents(), wanted) || draft.postings.bytes() >= sizes.blockBytes();
    }

    /**
     * The block is stored first, since its hash vouches for all that follows from its events. Shelves that are stored with every
     * block are folded from the heap, so a cell with few accounts never stores a posting.
     */
    private void endBlock(Draft draft) {
        OpenBlock postings = draft.postings;
        Blocks.Block block = new Blocks.Block(postings.number, draft.meter.mark(), history.hash(draft.meter.mark()));
        store.blocks.add(block, draft.newParents());
        postings.sites.store();
        postings.links.store();
        store.shelves.open(postings.shelves, block.number());
        store.tables.commit();
        tip = draftAfter(block, draft.meter);
        Map<Integer, Shelves.Cut> due = store.shelves.dueWith(block.number(), block.number() - 1);
        new Fold(store, sizes, history.chronology, due, block.number(), postings.chunks()).advance(() -> false);
        if (store.shelves.oldestCutBlock() < block.number()) {
            store.postings.put(postings);
            store.tables.commit();
        }
    }

    /** Makes the cuts that are due up to that block. False if the time is up first. */
    private boolean foldThrough(long lastBlock, BooleanSupplier timeIsUp) {
        while ((fold == null ? store.shelves.firstDueBlock() : fold.block()) <= lastBlock) {
            if (fold == null) {
                long block = store.shelves.firstDueBlock();
                Map<Integer, Shelves.Cut> due = store.shelves.dueWith(block, 0);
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

    long blockBefore(long timeMs) {
        return store.blocks.lastBefore(timeMs).number();
    }

    /** Sees that the postings are stored which those breakdowns need at the ends of those blocks. False if the time is up first. */
    boolean prepare(List<Breakdown> breakdowns, List<Long> blocks, BooleanSupplier timeIsUp) {
        List<Long> afters = new ArrayList<>();
        for (long block : blocks) {
            long after = breakdowns.stream()
                    .mapToLong(by -> cutBlock(by, block))
                    .min()
                    .orElse(block);
            store.postings.keepForReport(after, block);
            afters.add(after);
        }
        for (int edge = 0; edge < blocks.size(); edge++) {
            if (!remake(afters.get(edge), blocks.get(edge), timeIsUp)) {
                return false;
            }
        }
        return true;
    }

    private long cutBlock(Breakdown by, long block) {
        return by.grouping() == Grouping.SITE || by.grouping() == Grouping.LINK
                ? block
                : store.shelves.cutBlock(by, block);
    }

    private boolean remake(long after, long last, BooleanSupplier timeIsUp) {
        for (long block = after + 1; block <= last; block++) {
            if (!store.postings.has(block)) {
                Draft draft = draftAfter(store.blocks.numbered(block - 1), remaker);
                remaker = draft.meter;
                long lastSeq = store.blocks.numbered(block).end().seq();
                if (fill(draft, Long.MAX_VALUE, lastSeq, () -> false) != Stop.BLOCK_IS_FULL) {
                    throw new IllegalStateException("The history ends before event " + lastSeq + ".");
                }
                store.postings.put(draft.postings);
                store.tables.commit();
                if (timeIsUp.getAsBoolean()) {
                    return false;
                }
            }
        }
        return true;
    }

    /** That time, or a later one, must just have been {@link #reach reached}. */
    Edge edgeAt(long timeMs, boolean hasEnded) {
        Draft draft = tip();
        boolean isAtEnd = tipIsAtEnd;
        if (draft.meter.mark().timeMs() >= timeMs) {
            long lastSeq = draft.meter.mark().seq();
            draft = draftAfter(store.blocks.lastBefore(timeMs), null);
            fill(draft, timeMs, lastSeq, () -> false);
            isAtEnd = false;
        }
        return new Edge(
                timeMs,
                hasEnded && isAtEnd ? draft.meter.mark().timeMs() : timeMs,
                draft.before,
                draft.postings.chunks(),
                draft.postings.sites.copy(),
                draft.postings.links.copy(),
                draft.newParents());
    }

    List<Usage.Parents> parentsUpTo(Edge edge) {
        List<Usage.Parents> all = store.blocks.parentsUpTo(edge.block().end().seq());
        all.addAll(edge.newParents());
        return all;
    }

    /** It is good until postings are next dropped. */
    View view(Breakdown by, Edge edge) {
        return new View(by, edge);
    }

    /** One breakdown's sheets at one edge. Those by site and by link are the null tenant's. */
    final class View {
        private final Breakdown by;
        private final Edge edge;
        private final long cutBlock;
        private final List<Chunks> sinceCut;

        private View(Breakdown by, Edge edge) {
            this.by = by;
            this.edge = edge;
            cutBlock = cutBlock(by, edge.block().number());
            sinceCut = List.of(store.postings.between(cutBlock, edge.block().number()), edge.since());
        }

        @Nullable
        String tenantAfter(@Nullable String tenant) {
            if (by.grouping() == Grouping.SITE || by.grouping() == Grouping.LINK) {
                return null;
            }
            String next = store.sheets.tenantAfter(by, tenant);
            for (Chunks chunks : sinceCut) {
                next = Names.first(next, chunks.tenantAfter(tenant));
            }
            return next;
        }

        Sheet sheet(@Nullable String tenant) {
            if (tenant == null) {
                return switch (by.grouping()) {
                    case SITE -> edge.sites();
                    case LINK -> edge.links();
                    default -> new Sheet(by.grouping());
                };
            }
            SheetTable.Loaded loaded =
                    store.sheets.load(by, tenant, cutBlock, edge.block().number());
            for (Chunks chunks : sinceCut) {
                for (int part = 0; part < chunks.parts(); part++) {
                    chunks.read(tenant, part).forEach(chunk -> book(tenant, chunk, loaded));
                }
            }
            return loaded.sheet;
        }

        private void book(String tenant, Chunks.Chunk chunk, SheetTable.Loaded loaded) {
            int place = 0;
            for (Posting posting : store.codec.read(tenant, chunk.postings(), key -> key.equals(by.labelKey()))) {
                long position = SheetTable.position(chunk.block(), place++);
                if (!by.grouping().isByLabel()) {
                    loaded.book(position, posting, null, history.chronology);
                }
                for (Posting.Label label : posting.labels()) {
                    loaded.book(position, posting, label.value(), history.chronology);
                }
            }
        }
    }

    @Override
    public void close() {
        store.tables.close();
    }
}
