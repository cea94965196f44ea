package dev.tollgate.admission.loans;

import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Divides one quota among cells. Each has its even part, until another needs more than its own. Then as few cells as
 * possible give some up, since each that does costs four records, and four more to get it back.
 */
final class QuotaDivision {
    /**
     * One cell's claim.
     *
     * @param even what it has of an idle quota
     * @param usual the most that it has needed in the last minutes, up to the standing share
     * @param recent the most that it has needed in the last seconds
     */
    record Claim(boolean isOwner, long even, long usual, long recent, long present) {
        /** The owner's part also meets new needs without a recall, so it is the last to be halved. */
        private long halved() {
            return isOwner ? even : even / 2;
        }
    }

    /** What a cell is left with, as the quota gets tighter. Every cell is cut to one of these before any is to the next. */
    private static final List<ToLongFunction<Claim>> CUTS = List.of(
            claim -> Math.max(claim.halved(), Math.max(claim.usual, claim.recent)),
            claim -> Math.max(claim.halved(), claim.recent),
            claim -> Math.max(claim.even / 2, claim.recent),
            claim -> Math.max(claim.even / 4, claim.recent),
            claim -> Math.max(claim.even / 8, claim.recent),
            claim -> Math.max(claim.even / 8, claim.present),
            claim -> claim.present);

    private QuotaDivision() {}

    /** The earlier claims give way first. All parts are 0 if the present needs do not fit, so that nothing lies idle. */
    static long[] divide(long total, List<Claim> claims) {
        long[] parts = new long[claims.size()];
        long excess = -total;
        for (int place = 0; place < parts.length; place++) {
            Claim claim = claims.get(place);
            parts[place] = Math.max(claim.even, Math.max(claim.usual, claim.recent));
            excess += parts[place];
        }
        for (ToLongFunction<Claim> cut : CUTS) {
            for (int place = 0; place < parts.length && excess > 0; place++) {
                long given = Math.min(excess, parts[place] - cut.applyAsLong(claims.get(place)));
                parts[place] -= given;
                excess -= given;
            }
        }
        return excess > 0 ? new long[parts.length] : parts;
    }
}
