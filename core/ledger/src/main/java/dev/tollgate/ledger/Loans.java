package dev.tollgate.ledger;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The counters of every loan to or from one cell. All of them only grow. */
public final class Loans {
    /** A holder may be promised this much on a standing share. A longer lease may need a pin. */
    public static final long USUAL_LEASE_S = 60;

    /** The stored form: the counters by resource and borrower, and the first release's longest leases. */
    public record Counters(
            long[][] lent,
            long[][] returned,
            long[][] longestLeaseS,
            @Nullable Terms terms) {}

    private int resources;
    private int cells;

    // By resource, and then by borrower.
    private Totals lent = new Totals(0);
    private Totals returned = new Totals(0);

    /** By resource, what is out with all borrowers. Every claim on a resource of the cell's own asks. */
    private Totals out = new Totals(0);

    /** By resource, each {@link Terms.Share#open}, as far as the last share. It is replaced and never changed. */
    private long[] openShares = {};

    /** A row is replaced and never changed, so a copy is cheap. */
    private long[][] longestLeaseS;

    private Terms terms = Terms.NONE;
    private long countersDigest;

    /** There is a share for each borrowed quota, which is too many to add up after every batch. */
    private long sharesDigest;

    Loans(Estate estate) {
        this(new Counters(new long[0][], new long[0][], new long[estate.cellCount()][estate.cellCount()], null));
        grow(estate);
    }

    Loans(Counters counters) {
        load(counters, counters.lent().length, counters.longestLeaseS().length);
        longestLeaseS = counters.longestLeaseS().clone();
        setTerms(requireNonNullElse(counters.terms(), Terms.NONE));
        for (int resource = 0; resource < resources; resource++) {
            for (int borrower = 0; borrower < cells; borrower++) {
                countersDigest += digestOf(resource, borrower);
            }
        }
    }

    private Loans(Loans original) {
        resources = original.resources;
        cells = original.cells;
        lent = original.lent.copy();
        returned = original.returned.copy();
        out = original.out.copy();
        openShares = original.openShares;
        longestLeaseS = original.longestLeaseS.clone();
        terms = original.terms;
        countersDigest = original.countersDigest;
        sharesDigest = original.sharesDigest;
    }

    /** Only for reading. */
    Loans copy() {
        return new Loans(this);
    }

    long digest() {
        return Digests.of(countersDigest, Digests.ofTerms(terms, sharesDigest));
    }

    private long digestOf(int resource, int borrower) {
        long total = lent(resource, borrower);
        return total == 0 ? 0 : Digests.of(resource, borrower, total, returned(resource, borrower));
    }

    /** Makes room for the resources and cells that a later version of the estate adds. */
    void grow(Estate estate) {
        load(counters(), estate.resourceCount(), estate.cellCount());
        longestLeaseS = grown(longestLeaseS, estate.cellCount(), estate.cellCount());
    }

    private void load(Counters counters, int resourceCount, int cellCount) {
        resources = resourceCount;
        cells = cellCount;
        lent = flat(counters.lent());
        returned = flat(counters.returned());
        out = new Totals(resources);
        for (int resource = 0; resource < resources; resource++) {
            for (int borrower = 0; borrower < cells; borrower++) {
                out.add(resource, outstanding(resource, borrower));
            }
        }
    }

    private Totals flat(long[][] table) {
        Totals totals = new Totals(resources * cells);
        for (int resource = 0; resource < table.length; resource++) {
            for (int borrower = 0; borrower < table[resource].length; borrower++) {
                totals.set(placeOf(resource, borrower), table[resource][borrower]);
            }
        }
        return totals;
    }

    private long[][] table(Totals totals) {
        long[][] table = new long[resources][cells];
        for (int place = 0; place < resources * cells; place++) {
            table[place / cells][place % cells] = totals.get(place);
        }
        return table;
    }

    private int placeOf(int resource, int borrower) {
        return resource * cells + Objects.checkIndex(borrower, cells);
    }

    private static long[][] grown(long[][] table, int rows, int columns) {
        long[][] grown = Arrays.copyOf(table, rows);
        Arrays.fill(grown, table.length, rows, new long[columns]);
        Arrays.setAll(grown, row -> grown[row].length < columns ? Arrays.copyOf(grown[row], columns) : grown[row]);
        return grown;
    }

    public long lent(int resource, int borrower) {
        return lent.get(placeOf(resource, borrower));
    }

    public long returned(int resource, int borrower) {
        return returned.get(placeOf(resource, borrower));
    }

    public long outstanding(int resource, int borrower) {
        return lent(resource, borrower) - returned(resource, borrower);
    }

    /** What is out with all borrowers together. */
    public long outstanding(int resource) {
        return out.get(resource);
    }

    long openShare(int resource) {
        return resource < openShares.length ? openShares[resource] : 0;
    }

    long longestLeaseS(int owner, int borrower) {
        return Math.max(USUAL_LEASE_S, longestLeaseS[owner][borrower]);
    }

    /**
     * How much of a fenced cell's loan may still be in use. Its standing shares are free once its term and usual leases have
     * run out, but the last release frees nothing before all its long leases have too.
     */
    long stillInUse(Estate estate, int resource, int borrower, Fences fences, long clockMs) {
        Terms.Granted term = terms.grantedTo(borrower);
        long all = outstanding(resource, borrower);
        if (!fences.has(borrower)
                || clockMs < Fences.runOutAtMs(fences.atMs()[borrower], longestUnpinnedS(estate, resource, borrower))) {
            return all;
        } else if (term == null || term.over(clockMs)) {
            return 0;
        }
        long standing = term.pinnedPast(TermRequest.FOR_EVER - 1, resource, estate);
        return standing > 0 && term.remainingMs(clockMs) == 0 && estate.has(Capability.PARTIAL_STANDING_SHARES)
                ? Math.min(all, term.pinnedPast(term.surelyPassedMs(clockMs), resource, estate) - standing)
                : all;
    }

    /** The most that the borrower promises on the resource without a pin. */
    long longestUnpinnedS(Estate estate, int resource, int borrower) {
        Terms.Granted term = terms.grantedTo(borrower);
        return Math.max(
                longestLeaseS(estate.resource(resource).owner(), borrower),
                term == null ? 0 : term.request().signedOver().getOrDefault(resource, 0L));
    }

    void setLent(int resource, int borrower, long total) {
        setCounter(lent, resource, borrower, total);
    }

    void setReturned(int resource, int borrower, long total) {
        setCounter(returned, resource, borrower, total);
    }

    void setLongestLeaseS(int owner, int borrower, long seconds) {
        set(longestLeaseS, owner, borrower, seconds);
    }

    public Terms terms() {
        return terms;
    }

    @SuppressWarnings("ReferenceEquality") // The map is never changed in place, and equals would walk it.
    void setTerms(Terms changed) {
        if (changed.shares() != terms.shares()) {
            sharesDigest = Digests.ofShares(changed.shares());
            long[] open = new long[1 + changed.shares().keySet().stream().reduce(-1, Math::max)];
            changed.shares().forEach((resource, share) -> open[resource] = share.open());
            openShares = open;
        }
        terms = changed;
    }

    Counters counters() {
        return new Counters(table(lent), table(returned), longestLeaseS, terms);
    }

    private void setCounter(Totals counters, int resource, int borrower, long total) {
        countersDigest -= digestOf(resource, borrower);
        long before = outstanding(resource, borrower);
        counters.set(placeOf(resource, borrower), total);
        out.add(resource, outstanding(resource, borrower) - before);
        countersDigest += digestOf(resource, borrower);
    }

    private static void set(long[][] table, int row, int column, long value) {
        table[row] = table[row].clone();
        table[row][column] = value;
    }
}
