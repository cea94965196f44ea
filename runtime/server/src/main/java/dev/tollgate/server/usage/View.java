package dev.tollgate.server.usage;

import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Grouping;
import dev.tollgate.ledger.usage.Posting;
import dev.tollgate.ledger.usage.Sheet;
import dev.tollgate.model.Chronology;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One breakdown's sheets at one edge. Those by site and by link are the null tenant's. It must be {@link Sums#prepare prepared}
 * before each page, since its postings may have been dropped.
 */
final class View {
    final Breakdown by;
    final Edge edge;
    final long cutBlock;

    private final Store store;
    private final Chronology chronology;
    private final Chunks stored;

    View(Store store, Breakdown by, Edge edge, Chronology chronology) {
        this.store = store;
        this.by = by;
        this.edge = edge;
        this.chronology = chronology;
        long block = edge.block().number();
        cutBlock = isByPlace() ? block : store.shelves.cutBlock(by, block);
        stored = store.postings.between(cutBlock, block);
    }

    private boolean isByPlace() {
        return by.grouping() == Grouping.SITE || by.grouping() == Grouping.LINK;
    }

    /** After null comes the first, and null ends them. */
    @Nullable
    String tenantAfter(@Nullable String tenant) {
        return isByPlace()
                ? null
                : Names.first(
                        store.sheets.tenantAfter(by, tenant),
                        Names.first(stored.tenantAfter(tenant), edge.since().tenantAfter(tenant)));
    }

    /** One tenant may have millions of postings since the cut, which is more than one request has time for. */
    interface Reading {
        /** Null if the time is up first. */
        @Nullable
        Sheet advance(BooleanSupplier timeIsUp);
    }

    Reading read(@Nullable String tenant) {
        if (tenant == null || isByPlace()) {
            Sheet sheet = tenant != null || !isByPlace()
                    ? new Sheet(by.grouping())
                    : by.grouping() == Grouping.SITE ? edge.sites() : edge.links();
            return timeIsUp -> sheet;
        }
        SheetTable.Loaded loaded =
                store.sheets.load(by, tenant, cutBlock, edge.block().number());
        return new Reading() {
            private int part;

            @Override
            public @Nullable Sheet advance(BooleanSupplier timeIsUp) {
                while (part < stored.parts()) {
                    book(tenant, stored.read(tenant, part++), loaded);
                    if (timeIsUp.getAsBoolean()) {
                        return null;
                    }
                }
                book(tenant, edge.since().read(tenant, 0), loaded);
                return loaded.sheet;
            }
        };
    }

    private void book(String tenant, List<Chunks.Chunk> chunks, SheetTable.Loaded loaded) {
        for (Chunks.Chunk chunk : chunks) {
            int place = 0;
            for (Posting posting : store.codec.read(tenant, chunk.postings(), key -> key.equals(by.labelKey()))) {
                long position = SheetTable.position(chunk.block(), place++);
                if (!by.grouping().isByLabel()) {
                    loaded.book(position, posting, null, chronology);
                }
                for (Posting.Label label : posting.labels()) {
                    loaded.book(position, posting, label.value(), chronology);
                }
            }
        }
    }
}
