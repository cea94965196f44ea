package dev.tollgate.ledger;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A running query's planned bill, and the time over which its data moves at the reserved rate. A stored format. Lease time
 * stands still in an outage and a date may go back, so whichever has run further counts.
 *
 * @param microUsd all of it is paid, by this query or by those that it replaced
 * @param fromMs in lease time
 * @param line null if this query paid all of it
 * @param claims null until a relay has claimed its allowance
 */
public record Transfer(
        long microUsd,
        long fromMs,
        long fromDateMs,
        long lengthMs,
        @Nullable Line line,
        @Nullable List<Claim> claims) {
    /**
     * One site's allowance.
     *
     * @param run names the count that the relay keeps of this query's bytes. A relay that has lost its count has another.
     * @param margin from 0 to 1, the share of the margin that it won
     * @param microUsd what that added to the bill
     * @param resentMicroUsd what bytes that were sent again have added since. It only grows, so a repeat adds nothing.
     */
    public record Claim(String site, long run, double margin, long microUsd, long resentMicroUsd) {
        public Claim(String site, long run, double margin, long microUsd) {
            this(site, run, margin, microUsd, 0);
        }

        public Claim withResent(long inAllMicroUsd) {
            return new Claim(site, run, margin, microUsd, inAllMicroUsd);
        }
    }

    /** The stored form of {@link Lease.Line}. */
    public record Line(String first, long billedMicroUsd, long replacements, List<String> sites) {
        public Line {
            sites = List.copyOf(requireNonNullElse(sites, List.of()));
        }

        Lease.Line view() {
            return new Lease.Line(first, billedMicroUsd / 1e6, replacements, sites);
        }

        private Line after(Placement replaced, long moreMicroUsd) {
            Stream<String> readAt = replaced.parts().stream()
                    .flatMap(part -> Stream.of(part.route(), part.resultRoute()))
                    .filter(route -> route.size() > 1)
                    .map(route -> route.get(route.size() - 1));
            List<String> all = Stream.concat(sites.stream(), readAt).distinct().toList();
            return new Line(first, (long) ((double) billedMicroUsd + moreMicroUsd), replacements + 1, all);
        }
    }

    /** A replacement is planned, secured and proposed well within this. */
    private static final long OLDEST_PLAN_MS = 5000;

    public Transfer(long microUsd, long fromMs, long fromDateMs, long lengthMs) {
        this(microUsd, fromMs, fromDateMs, lengthMs, null, null);
    }

    /** Null if it costs nothing. Until its holder has heard, the data may still move as fast as the replaced query's. */
    static @Nullable Transfer of(
            Query query, Placement placement, @Nullable Transfer replaced, long clockMs, long dateMs) {
        long bill = TenantClaims.microUsd(placement);
        long atMostMs =
                replaced == null ? Long.MAX_VALUE : (long) ((double) bill / replaced.microUsd * replaced.lengthMs);
        return bill == 0
                ? null
                : new Transfer(bill, clockMs, dateMs, Math.max(1, Math.min(atMostMs, lengthMsOf(query))));
    }

    /** What is left moves at the query's own rate from now on, at which all of it would take {@code ownMs}. */
    Transfer atItsOwnRate(long ownMs, long clockMs, long dateMs) {
        long passedMs = (long) Math.ceil(movedAt(clockMs, dateMs) * ownMs);
        return ownMs == lengthMs
                ? this
                : new Transfer(microUsd, clockMs - passedMs, dateMs - passedMs, ownMs, line, claims);
    }

    /** For a replacement that was billed only that much, since the old query had paid the rest. */
    Transfer after(Decision.Admission replaced, Transfer old, long billedMicroUsd) {
        Line before = requireNonNullElse(old.line, new Line(replaced.id(), old.microUsd, 0, List.of()));
        return new Transfer(
                microUsd, fromMs, fromDateMs, lengthMs, before.after(replaced.placement(), billedMicroUsd), claims);
    }

    /** In the place of that site's earlier one. */
    Transfer with(Claim claim) {
        List<Claim> all = Stream.concat(allClaims().filter(other -> !other.site.equals(claim.site)), Stream.of(claim))
                .toList();
        return new Transfer(microUsd, fromMs, fromDateMs, lengthMs, line, all);
    }

    public @Nullable Claim claimAt(String site) {
        return allClaims().filter(claim -> claim.site.equals(site)).findFirst().orElse(null);
    }

    /** What claims may still add to the bill, under the query's {@code max_usd} and its tenant's {@code max_query_usd}. */
    public long leftUnderTheCaps(Query query, Estate estate) {
        Double capUsd = estate.rulesOf(query.tenant()).capBill(query).maxUsd();
        return capUsd == null ? Long.MAX_VALUE : (long) Math.max(0, capUsd * 1e6 - microUsd - claimedMicroUsd());
    }

    double claimedMicroUsd() {
        return allClaims()
                .mapToDouble(claim -> (double) claim.microUsd + claim.resentMicroUsd)
                .sum();
    }

    private Stream<Claim> allClaims() {
        return claims == null ? Stream.empty() : claims.stream();
    }

    /**
     * What was paid for data that cannot have moved yet. A replacement is not billed for that again. Relays give spare
     * bandwidth, so after a claim all of it may have moved.
     */
    public long unspentAt(long clockMs, long dateMs) {
        return claims != null ? 0 : (long) (microUsd * (1 - movedAt(clockMs, dateMs)));
    }

    /** The most that a replacement's plan can rightly have found unspent, if it is logged then. */
    long mostCreditAt(long clockMs, long dateMs) {
        return Math.min(microUsd, unspentAt(clockMs - OLDEST_PLAN_MS, dateMs - OLDEST_PLAN_MS));
    }

    private double movedAt(long clockMs, long dateMs) {
        return Math.min(1, (double) Math.max(clockMs - fromMs, dateMs - fromDateMs) / lengthMs);
    }

    static long lengthMsOf(Query query) {
        return Math.max(1, (long) (query.durationS() * 1000));
    }
}
