package dev.tollgate.relay.link;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Weight;
import dev.tollgate.spare.FairPart;
import dev.tollgate.spare.WeightedTurns;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Shares out what the floors leave of one link: by rank, but for the tenants' {@link FairPart}, or else by their weights. Floors do not ask it, so it
 * cannot hold one up: it is only told what they send.
 *
 * <p>Only a read that has bytes in hand and room to send them asks, so what a query does not use goes to the next.
 */
public final class SpareScheduler {
    /** An idle link may send this much at once. It also makes up for late timers. */
    static final double BURST_S = 0.05;

    /** The longest that one grant fills the link. */
    static final double GRANT_S = 0.01;

    /** Floors may pass the rate for spare for hours, and spare must not wait as long after they end. */
    public static final double MOST_OWED_S = 1;

    static final int LEAST_GRANT_BYTES = 1 << 10;
    static final int MOST_GRANT_BYTES = 256 << 10;

    /**
     * Between two grants a read fetches its next bytes, and does not ask. So each query that has just been served keeps a
     * head start on those behind it, who get only what it leaves unused for that long.
     */
    private static final double HEAD_START_S = 0.004;

    /** So many head starts fit in a burst, with room left for a late timer. */
    private static final int MOST_HEAD_STARTS = 5;

    private static final double JUST_SERVED_S = 0.02;

    /** One query's place in the order, which all its reads share. */
    public static final class Claim {
        private final String tenant;
        private final double rank;
        private final long arrival;
        private final Set<Ask> asks = new LinkedHashSet<>(2);
        private double servedAtS = Double.NEGATIVE_INFINITY;
        private @Nullable List<Weight> weights;
        private WeightedTurns.Seat seat;

        private Claim(String tenant, double rank, long arrival, WeightedTurns.Seat seat) {
            this.seat = seat;
            this.tenant = tenant;
            this.rank = rank;
            this.arrival = arrival;
        }
    }

    private static final Comparator<Claim> BY_RANK =
            Comparator.<Claim>comparingDouble(claim -> claim.rank).thenComparingLong(claim -> claim.arrival);

    /** Those that ask, or have just been served. */
    private final Set<Claim> active = new TreeSet<>(BY_RANK);

    private double bytesPerS;
    private double paidUntilS = Double.NEGATIVE_INFINITY;
    private long arrivals;
    /** What the tenants have yet to be granted in turns. */
    private double fairBytes;

    private String lastInTurn = "";

    private final WeightedTurns turns = new WeightedTurns();
    /** How many of the active claims have weights. */
    private int weighted;

    /** Spare bytes go only while all bytes together stay under this rate. */
    public void setRate(double bytesPerS) {
        this.bytesPerS = bytesPerS;
    }

    /** Lower ranks have spare first, and of equal ranks the first to come. A claim that is no longer used needs no end. */
    public Claim claim(String tenant, double rank) {
        return new Claim(tenant, rank, arrivals++, turns.seat(TenantTree.EMPTY.weightsOf(tenant)));
    }

    /** They may change while the query runs. Null means that no tenant has any. */
    public void setWeights(Claim claim, @Nullable List<Weight> weights) {
        if (Objects.equals(weights, claim.weights)) {
            return;
        }
        boolean wasActive = active.remove(claim);
        if (wasActive) {
            deactivated(claim);
        }
        claim.weights = weights;
        claim.seat = turns.seat(weights != null ? weights : TenantTree.EMPTY.weightsOf(claim.tenant));
        if (wasActive) {
            activate(claim);
        }
    }

    private void activate(Claim claim) {
        if (active.add(claim)) {
            claim.seat.ask();
            weighted += claim.weights == null ? 0 : 1;
        }
    }

    private void deactivated(Claim claim) {
        claim.seat.stopAsking();
        weighted -= claim.weights == null ? 0 : 1;
    }

    /** How many bytes a read should have in hand when it asks. */
    public int grantBytes() {
        return (int) Math.max(LEAST_GRANT_BYTES, Math.min(MOST_GRANT_BYTES, bytesPerS * GRANT_S));
    }

    /** The reads of one claim take turns. */
    public void ask(Claim claim, Ask ask) {
        claim.asks.add(ask);
        activate(claim);
    }

    public void withdraw(Claim claim, Ask ask, double nowS) {
        claim.asks.remove(ask);
        if (isIdle(claim, nowS) && active.remove(claim)) {
            deactivated(claim);
        }
    }

    /** A floor has sent these bytes. */
    public void countFloor(int bytes, double nowS) {
        if (bytesPerS > 0) {
            paidUntilS = Math.max(paidUntilS, Math.min(paidWith(bytes, nowS), nowS + MOST_OWED_S));
        }
    }

    /** Bytes that were held up have filled the link until then, so the wait has earned no second burst. */
    public void countBusyUntil(double busyUntilS) {
        paidUntilS = Math.max(paidUntilS, busyUntilS - BURST_S);
    }

    /** Grants what may leave now. Returns when more may, or infinity if that takes a new request or a new rate. */
    public double serve(double nowS) {
        return weighted > 0 ? serveByWeight(nowS) : serveByRank(nowS);
    }

    private double serveByWeight(double nowS) {
        while (bytesPerS > 0) {
            Claim next = nextByWeight(nowS);
            if (next == null) {
                break;
            }
            long ahead = active.stream()
                    .filter(other -> goesBefore(other, next))
                    .limit(MOST_HEAD_STARTS)
                    .count();
            double dueS = paidUntilS + ahead * HEAD_START_S;
            if (dueS > nowS) {
                return dueS;
            }
            next.seat.takeTurn(grantFirst(next, nowS));
        }
        return Double.POSITIVE_INFINITY;
    }

    private @Nullable Claim nextByWeight(double nowS) {
        Claim next = null;
        for (Iterator<Claim> claims = active.iterator(); claims.hasNext(); ) {
            Claim claim = claims.next();
            if (isIdle(claim, nowS)) {
                claims.remove();
                deactivated(claim);
            } else if (!claim.asks.isEmpty() && (next == null || goesBefore(claim, next))) {
                next = claim;
            }
        }
        return next;
    }

    private static boolean goesBefore(Claim one, Claim other) {
        int order = one.seat.compareTurn(other.seat);
        return (order != 0 ? order : BY_RANK.compare(one, other)) < 0;
    }

    private double serveByRank(double nowS) {
        int place = 0;
        for (Iterator<Claim> claims = active.iterator(); claims.hasNext() && bytesPerS > 0; ) {
            Claim claim = claims.next();
            while (!claim.asks.isEmpty()) {
                double dueS = paidUntilS + Math.min(place, MOST_HEAD_STARTS) * HEAD_START_S;
                if (dueS > nowS) {
                    return dueS;
                }
                boolean inTurn = fairBytes > 0;
                int bytes = grantFirst(inTurn ? nextInTurn() : claim, nowS);
                fairBytes += FairPart.OF_SPARE * bytes - (inTurn ? bytes : 0);
            }
            if (isIdle(claim, nowS)) {
                claims.remove();
                deactivated(claim);
            } else {
                place++;
            }
        }
        return Double.POSITIVE_INFINITY;
    }

    /** The best claim of the next tenant that asks. */
    private Claim nextInTurn() {
        NavigableMap<String, Claim> best = new TreeMap<>();
        active.stream().filter(claim -> !claim.asks.isEmpty()).forEach(claim -> best.putIfAbsent(claim.tenant, claim));
        Claim next = requireNonNullElse(best.higherEntry(lastInTurn), best.firstEntry())
                .getValue();
        lastInTurn = next.tenant;
        return next;
    }

    private int grantFirst(Claim claim, double nowS) {
        Ask ask = claim.asks.iterator().next();
        claim.asks.remove(ask);
        int bytes = Math.min(ask.bytes(), grantBytes());
        if (!ask.tryGrant(bytes)) {
            return 0;
        }
        claim.servedAtS = nowS;
        paidUntilS = paidWith(bytes, nowS);
        return bytes;
    }

    /** A token bucket that is counted in time, so its rate may change. Bytes go first, and are paid for afterwards. */
    private double paidWith(int bytes, double nowS) {
        return Math.max(paidUntilS, nowS - BURST_S) + bytes / bytesPerS;
    }

    private static boolean isIdle(Claim claim, double nowS) {
        return claim.asks.isEmpty() && nowS > claim.servedAtS + JUST_SERVED_S;
    }
}
