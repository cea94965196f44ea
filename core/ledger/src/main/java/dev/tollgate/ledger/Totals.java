package dev.tollgate.ledger;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An array of longs whose copies share the pages that have not changed. The ledger hands out a copy after each batch,
 * which changes a few of tens of thousands of resources.
 */
public final class Totals {
    private static final int PAGE = 128;
    private static final long[] ZEROS = new long[PAGE];

    private final int length;
    private final long[][] pages;

    /** A page that this one has too must not be changed in place. */
    private @Nullable Totals lastCopy;

    private boolean changed;

    /** {@link Digests#ofAmounts} of them all, kept up at each change. */
    private long digest;

    Totals(int length) {
        this(length, new long[(length + PAGE - 1) / PAGE][]);
        Arrays.fill(pages, ZEROS);
    }

    private Totals(int length, long[][] pages) {
        this.length = length;
        this.pages = pages;
    }

    static Totals of(long[] all) {
        Totals totals = new Totals(all.length);
        for (int index = 0; index < all.length; index++) {
            totals.set(index, all[index]);
        }
        return totals;
    }

    long digest() {
        return digest;
    }

    public long get(int index) {
        return pages[Objects.checkIndex(index, length) / PAGE][index % PAGE];
    }

    void set(int index, long total) {
        if (get(index) == total) {
            return;
        }
        int page = index / PAGE;
        if (pages[page] == ZEROS || (lastCopy != null && pages[page] == lastCopy.pages[page])) {
            pages[page] = pages[page].clone();
        }
        digest += Digests.ofAmount(index, total) - Digests.ofAmount(index, pages[page][index % PAGE]);
        pages[page][index % PAGE] = total;
        changed = true;
    }

    void add(int index, long amount) {
        set(index, get(index) + amount);
    }

    /** Only for reading. */
    Totals copy() {
        if (lastCopy == null || changed) {
            lastCopy = new Totals(length, pages.clone());
            lastCopy.digest = digest;
            changed = false;
        }
        return lastCopy;
    }

    Totals grownTo(int longer) {
        Totals grown = new Totals(longer);
        for (int index = 0; index < length; index++) {
            grown.set(index, get(index));
        }
        return grown;
    }

    /** Both must have the same length. */
    public void forEachDifference(Totals other, IntConsumer action) {
        for (int page = 0; page < pages.length; page++) {
            for (int place = 0; pages[page] != other.pages[page] && place < PAGE; place++) {
                if (pages[page][place] != other.pages[page][place]) {
                    action.accept(page * PAGE + place);
                }
            }
        }
    }

    public long[] toArray() {
        long[] all = new long[length];
        Arrays.setAll(all, this::get);
        return all;
    }
}
