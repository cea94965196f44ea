package dev.tollgate.server.usage;

import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Grouping;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * When each breakdown's sheets are stored. A breakdown with millions of accounts must be stored seldom, or it would take more disk
 * than the history, and one with a few can be stored with every block. Users choose the keys of labels, so the schedule is kept
 * for a fixed number of <em>shelves</em>. Keys that share a shelf only cost each other time.
 */
final class Shelves {
    /** Those by tenant come first. */
    static final int OF_TENANTS = 3;

    private static final int KEY_BITS = 8;
    static final int COUNT = OF_TENANTS + (2 << KEY_BITS);

    /**
     * Every sheet of a shelf is stored with all its postings up to the end of that block.
     *
     * @param period in blocks, until the next cut. Each divides the longer ones, so that shelves come due together.
     * @param guessed whether no fold has yet shown what the shelf's period should be
     */
    record Cut(long block, int period, boolean guessed) {
        long dueBlock() {
            return ((block + period / 2) / period + 1) * period;
        }
    }

    private final Tables.Table table;

    /** A shelf that has had no posting has none. */
    private final Map<Integer, Cut> latest = new TreeMap<>();

    Shelves(Tables.Table table) {
        this.table = table;
        for (int shelf = 0; shelf < COUNT; shelf++) {
            Cut cut = stored(shelf, Long.MAX_VALUE);
            if (cut != null) {
                latest.put(shelf, cut);
            }
        }
    }

    /** The groupings by site and by link are on none. They are stored with every block. */
    static int of(Grouping grouping, @Nullable String labelKey) {
        return switch (grouping) {
            case TENANT -> 0;
            case TENANT_SITE -> 1;
            case TENANT_LINK -> 2;
            case LABEL, LABEL_SITE ->
                OF_TENANTS
                        + 2 * ((requireNonNull(labelKey).hashCode() * 0x9E3779B9) >>> (Integer.SIZE - KEY_BITS))
                        + (grouping == Grouping.LABEL ? 0 : 1);
            case SITE, LINK -> throw new IllegalArgumentException(grouping + " has no shelf");
        };
    }

    /** Gives the shelves that have their first postings in that block a cut before it. */
    void open(BitSet ofLabels, long block) {
        for (int shelf = 0; shelf < COUNT; shelf++) {
            if ((shelf < OF_TENANTS || ofLabels.get(shelf)) && !latest.containsKey(shelf)) {
                put(shelf, new Cut(block - 1, 1, true));
            }
        }
    }

    void put(int shelf, Cut cut) {
        latest.put(shelf, cut);
        table.put(Tables.key(Tables.CUT, shelf, cut.block), Binary.encode(cut));
    }

    /** The breakdown's sheets at the end of that block are the stored ones, and the postings after the block that this gives. */
    long cutBlock(Breakdown by, long block) {
        Cut cut = stored(of(by.grouping(), by.labelKey()), block);
        return cut == null ? block : cut.block;
    }

    long oldestCutBlock() {
        return latest.values().stream().mapToLong(Cut::block).min().orElse(0);
    }

    long firstDueBlock(Predicate<Cut> among) {
        return latest.values().stream()
                .filter(among)
                .mapToLong(Cut::dueBlock)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    Map<Integer, Cut> dueWith(long block, Predicate<Cut> among) {
        Map<Integer, Cut> due = new TreeMap<>(latest);
        due.values().removeIf(cut -> cut.dueBlock() != block || !among.test(cut));
        return due;
    }

    private @Nullable Cut stored(int shelf, long block) {
        Tables.Entry entry = table.floor(Tables.key(Tables.CUT, shelf), Tables.key(Tables.CUT, shelf, block));
        return entry == null ? null : Binary.decode(entry.value(), Cut.class);
    }
}
