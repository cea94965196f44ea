package dev.tollgate.ledger;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The counters of every loan to or from one cell. All of them only grow. A row is replaced and never changed, so a copy
 * is cheap.
 */
public final class Loans {
    /** A holder may be promised this much on a standing share. A longer lease may need a pin. */
    public static final long USUAL_LEASE_S = 60;

    /** The stored form: the counters by resource and borrower, and the first release's longest leases. */
    public record Counters(
            long[][] lent,
            long[][] returned,
            long[][] longestLeaseS,
            @Nullable Terms terms) {}

    private long[][] lent;
    private long[][] returned;
    private long[][] longestLeaseS;
    private Terms terms;
    private long countersDigest;

    Loans(Estate estate) {
        this(new Counters(new long[0][], new long[0][], new long[estate.cellCount()][estate.cellCount()], null));
        grow(estate);
    }

    Loans(Counters counters) {
        this(counters, 0);
        for (int resource = 0; resource < lent.length; resource++) {
            for (int borrower = 0; borrower < lent[resource].length; borrower++) {
                countersDigest += digestOf(resource, borrower);
            }
        }
    }

    private Loans(Counters counters, long countersDigest) {
        this.countersDigest = countersDigest;
        lent = counters.lent().clone();
        returned = counters.returned().clone();
        longestLeaseS = counters.longestLeaseS().clone();
        terms = requireNonNullElse(counters.terms(), Terms.NONE);
    }

    Loans copy() {
        return new Loans(counters(), countersDigest);
    }

    long digest() {
        return Digests.of(countersDigest, Digests.ofTerms(terms));
    }

    private long digestOf(int resource, int borrower) {
        long total = lent(resource, borrower);
        return total == 0 ? 0 : Digests.of(resource, borrower, total, returned(resource, borrower));
    }

    /** Makes room for the resources and cells that a later version of the estate adds. */
    void grow(Estate estate) {
        lent = grown(lent, estate.resourceCount(), estate.cellCount());
        returned = grown(returned, estate.resourceCount(), estate.cellCount());
        longestLeaseS = grown(longestLeaseS, estate.cellCount(), estate.cellCount());
    }

    private static long[][] grown(long[][] table, int rows, int columns) {
        long[][] grown = Arrays.copyOf(table, rows);
        Arrays.fill(grown, table.length, rows, new long[columns]);
        Arrays.setAll(grown, row -> grown[row].length < columns ? Arrays.copyOf(grown[row], columns) : grown[row]);
        return grown;
    }

    public long lent(int resource, int borrower) {
        return lent[resource][borrower];
    }

    public long returned(int resource, int borrower) {
        return returned[resource][borrower];
    }

    public long outstanding(int resource, int borrower) {
        return lent(resource, borrower) - returned(resource, borrower);
    }

    /** What is out with all borrowers together. */
    public long outstanding(int resource) {
        long total = 0;
        for (int borrower = 0; borrower < lent[resource].length; borrower++) {
            total += outstanding(resource, borrower);
        }
        return total;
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
        long standing = term.standing().getOrDefault(resource, 0L);
        return standing > 0 && term.remainingMs(clockMs) == 0 && estate.has(Capability.PARTIAL_STANDING_SHARES)
                ? Math.min(all, term.pinned(clockMs).getOrDefault(resource, 0L) - standing)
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

    void setTerms(Terms changed) {
        terms = changed;
    }

    Counters counters() {
        return new Counters(lent, returned, longestLeaseS, terms);
    }

    private void setCounter(long[][] counters, int resource, int borrower, long total) {
        countersDigest -= digestOf(resource, borrower);
        set(counters, resource, borrower, total);
        countersDigest += digestOf(resource, borrower);
    }

    private static void set(long[][] table, int row, int column, long value) {
        table[row] = table[row].clone();
        table[row][column] = value;
    }
}
