package dev.tollgate.relay.link;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/**
 * Decides whose bytes leave next on one link. Floors go first, and the rest goes by rank. Only a read that has bytes in
 * hand and room to send them asks, so whatever a query does not use goes to the next.
 *
 * @param <R> what the caller knows a read by
 */
public final class LinkScheduler<R> {
    /** An idle link may send this much at once. It also makes up for late timers. */
    static final double BURST_S = 0.05;

    /** A floor that was kept waiting, or had nothing to send, may catch up by this much. */
    static final double CATCH_UP_S = 0.25;

    /** The longest that one grant fills the link, and so about the longest that a floor waits for spare bytes. */
    static final double GRANT_S = 0.01;

    /** A floor's bytes leave this often, so that a small floor is not served in rare lumps. */
    static final double FLOOR_GRANT_S = 0.02;

    /** Each grant costs a pass over the claims, so in a crowd the floors get larger and fewer. */
    private static final double FLOOR_GRANTS_PER_S = 10_000;

    static final int LEAST_GRANT_BYTES = 1 << 10;
    static final int MOST_GRANT_BYTES = 256 << 10;

    /**
     * Between two grants a read fetches its next bytes, and does not ask. So each query that has just been served keeps a
     * head start on those behind it, who get only what it leaves unused for that long.
     */
    static final double HEAD_START_S = 0.004;

    /** So many head starts fit in a burst, with room left for a late timer. */
    static final int MOST_HEAD_STARTS = 5;

    private static final double JUST_SERVED_S = 0.02;

    private static final Comparator<Claim<?>> BY_RANK =
            Comparator.<Claim<?>>comparingDouble(claim -> claim.rank).thenComparingLong(claim -> claim.arrival);

    /** A read that may send so many of the bytes that it asked for. It must ask again for the rest. */
    public record Grant<R>(R read, int bytes) {}

    /**
     * What may leave now.
     *
     * @param nextS when more may, or infinity if that takes a new request, new rates or new credit
     */
    public record Turn<R>(List<Grant<R>> grants, double nextS) {}

    /** One query's part in the link, which all its reads share. */
    public static final class Claim<R> {
        private final double floorBytesPerS;
        private final double rank;
        private final long arrival;
        private final Bucket floor;
        private final Queue<Grant<R>> asked = new ArrayDeque<>(1);
        private double servedAtS = Double.NEGATIVE_INFINITY;

        private Claim(double floorBytesPerS, double rank, long arrival, double nowS) {
            this.floorBytesPerS = floorBytesPerS;
            this.rank = rank;
            this.arrival = arrival;
            floor = new Bucket(CATCH_UP_S, floorBytesPerS > 0 ? nowS : Double.POSITIVE_INFINITY);
        }
    }

    /** Those that ask, or have just been served, in order of rank. */
    private final List<Claim<R>> active = new ArrayList<>();

    private final Bucket link = new Bucket(BURST_S, Double.NEGATIVE_INFINITY);
    private final Bucket spare = new Bucket(BURST_S, Double.NEGATIVE_INFINITY);
    private final Credit credit = new Credit();
    private double linkBytesPerS = Double.POSITIVE_INFINITY;
    private double spareUpToBytesPerS;
    private long arrivals;

    /** Floors may fill the link. Spare bytes go only while all bytes together stay under the second rate. */
    public void setRates(double linkBytesPerS, double spareUpToBytesPerS) {
        this.linkBytesPerS = linkBytesPerS;
        this.spareUpToBytesPerS = spareUpToBytesPerS;
    }

    /** The far end says that bytes get through, and will say so again in that time, which may be never. */
    public void renewCredit(double periodS, double nowS) {
        if (credit.isSpent()) {
            // What was sent unheard may be arriving only now, so the wait has earned no burst.
            link.charge(BURST_S, nowS, nowS);
        }
        credit.renew(periodS, nowS);
    }

    /** Lower ranks have spare first, and of equal ranks the first to come. A claim that is no longer used needs no end. */
    public Claim<R> claim(double floorBytesPerS, double rank, double nowS) {
        return new Claim<>(floorBytesPerS, rank, arrivals++, nowS);
    }

    /** How many bytes a read should have in hand when it asks. */
    public int chunkBytes(Claim<R> claim) {
        return Math.max(floorGrantBytes(claim), grantBytes(spareUpToBytesPerS * GRANT_S));
    }

    /** The reads of one claim take turns. */
    public void ask(Claim<R> claim, R read, int bytes) {
        claim.asked.add(new Grant<>(read, bytes));
        int at = Collections.binarySearch(active, claim, BY_RANK);
        if (at < 0) {
            active.add(-1 - at, claim);
        }
    }

    public void withdraw(Claim<R> claim, R read) {
        claim.asked.removeIf(asked -> asked.read.equals(read));
    }

    public Turn<R> serve(double nowS) {
        active.removeIf(claim -> claim.asked.isEmpty() && nowS > claim.servedAtS + JUST_SERVED_S);
        List<Grant<R>> grants = new ArrayList<>();
        serveFloors(nowS, grants);
        double nextSpareS = serveSpare(nowS, grants);
        double nextS = Math.max(link.paidUntilS(), Math.min(nextFloorS(), nextSpareS));
        return new Turn<>(grants, credit.isSpent() ? Double.POSITIVE_INFINITY : nextS);
    }

    /** The floor that is furthest behind goes first. */
    private void serveFloors(double nowS, List<Grant<R>> grants) {
        List<Claim<R>> due = new ArrayList<>();
        for (Claim<R> claim : active) {
            if (isFloorDue(claim, nowS)) {
                due.add(claim);
            }
        }
        due.sort(Comparator.comparingDouble(claim -> claim.floor.paidUntilS()));
        for (Claim<R> claim : due) {
            while (isFloorDue(claim, nowS) && link.paidUntilS() <= nowS && !credit.isSpent()) {
                int bytes = grant(claim, floorGrantBytes(claim), nowS, grants);
                claim.floor.charge(bytes / claim.floorBytesPerS, nowS);
                if (spareUpToBytesPerS > 0) {
                    // Floors may pass that rate for hours, and spare must not wait as long after they end.
                    spare.charge(bytes / spareUpToBytesPerS, nowS, nowS + CATCH_UP_S);
                }
            }
        }
    }

    /** Returns when the first that is left waiting may go. */
    private double serveSpare(double nowS, List<Grant<R>> grants) {
        for (int place = 0; place < active.size() && spareUpToBytesPerS > 0; place++) {
            Claim<R> claim = active.get(place);
            while (!claim.asked.isEmpty() && credit.coversSpare(nowS)) {
                double dueS = spare.paidUntilS() + Math.min(place, MOST_HEAD_STARTS) * HEAD_START_S;
                if (dueS > nowS || link.paidUntilS() > nowS) {
                    return dueS;
                }
                int bytes = grant(claim, grantBytes(spareUpToBytesPerS * GRANT_S), nowS, grants);
                spare.charge(bytes / spareUpToBytesPerS, nowS);
            }
        }
        return Double.POSITIVE_INFINITY;
    }

    private int grant(Claim<R> claim, int mostBytes, double nowS, List<Grant<R>> grants) {
        Grant<R> asked = claim.asked.remove();
        int bytes = Math.min(asked.bytes, mostBytes);
        grants.add(new Grant<>(asked.read, bytes));
        claim.servedAtS = nowS;
        // A link that has been removed still carries the floors that were reserved on it.
        double linkS = bytes / Math.max(linkBytesPerS, claim.floorBytesPerS);
        link.charge(linkS, nowS);
        credit.spend(linkS);
        return bytes;
    }

    private double nextFloorS() {
        double nextS = Double.POSITIVE_INFINITY;
        for (Claim<R> claim : active) {
            nextS = claim.asked.isEmpty() ? nextS : Math.min(nextS, claim.floor.paidUntilS());
        }
        return nextS;
    }

    private static boolean isFloorDue(Claim<?> claim, double nowS) {
        return !claim.asked.isEmpty() && claim.floor.paidUntilS() <= nowS;
    }

    private int floorGrantBytes(Claim<R> claim) {
        double inCrowd = Math.min(claim.floorBytesPerS * active.size() / FLOOR_GRANTS_PER_S, linkBytesPerS * GRANT_S);
        return grantBytes(Math.max(claim.floorBytesPerS * FLOOR_GRANT_S, inCrowd));
    }

    private static int grantBytes(double bytes) {
        return (int) Math.max(LEAST_GRANT_BYTES, Math.min(MOST_GRANT_BYTES, bytes));
    }
}
