package dev.tollgate.admission;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Puts gossip that lists only what has changed back together with the rest. */
public final class WholeGossip {
    private WholeGossip() {}

    /** Whether {@code known} has all that the gossip leaves out. */
    public static boolean canComplete(Message.Gossip gossip, Message.@Nullable Gossip known) {
        Long since = gossip.since();
        return since == null
                || (known != null
                        && known.epoch() == gossip.epoch()
                        && known.charterVersion() == gossip.charterVersion()
                        && known.stamp() >= since);
    }

    /** The lines that differ from what was known. Null if any may. */
    public record Changes(int @Nullable [] asOwner, int @Nullable [] asBorrower) {}

    /** A line is repeated until its receipt is back, so most of those that are listed bring no news. */
    public static Changes changes(Message.Gossip gossip, Message.@Nullable Gossip known) {
        Message.Offer offer = gossip.asOwner();
        Message.Demand demand = gossip.asBorrower();
        int[] offered = offer.lines();
        int[] demanded = demand.lines();
        if (known == null || offered == null || demanded == null) {
            return new Changes(offered, demanded);
        }
        boolean[] differs = new boolean[offered.length];
        compare(offer.lent(), offered, known.asOwner().lent(), differs);
        compare(offer.usedByOthers(), offered, known.asOwner().usedByOthers(), differs);
        compare(offer.allowance(), offered, known.asOwner().allowance(), differs);
        compare(offer.standing(), offered, known.asOwner().standing(), differs);
        compare(offer.promised(), offered, known.asOwner().promised(), differs);
        compare(offer.stranded(), offered, known.asOwner().stranded(), differs);
        int[] asOwner = only(offered, differs);

        differs = new boolean[demanded.length];
        for (int place = 0; place < demanded.length; place++) {
            differs[place] = demand.warm()[place] != known.asBorrower().warm()[demanded[place]];
        }
        compare(demand.returned(), demanded, known.asBorrower().returned(), differs);
        compare(demand.need(), demanded, known.asBorrower().need(), differs);
        compare(demand.lacking(), demanded, known.asBorrower().lacking(), differs);
        return new Changes(asOwner, only(demanded, differs));
    }

    private static void compare(long @Nullable [] figures, int[] lines, long @Nullable [] all, boolean[] differs) {
        for (int place = 0; figures != null && place < lines.length; place++) {
            differs[place] |= all == null || all[lines[place]] != figures[place];
        }
    }

    private static int[] only(int[] lines, boolean[] wanted) {
        int[] kept = new int[lines.length];
        int count = 0;
        for (int place = 0; place < lines.length; place++) {
            if (wanted[place]) {
                kept[count++] = lines[place];
            }
        }
        return Arrays.copyOf(kept, count);
    }

    /** The gossip with all its lines. It takes over the arrays of {@code known}, which must be the last result. */
    public static Message.Gossip complete(Message.Gossip gossip, Message.@Nullable Gossip known) {
        Message.Gossip base = known == null ? gossip : known;
        return gossip.withWholeLoans(
                complete(gossip.asOwner(), base.asOwner()), complete(gossip.asBorrower(), base.asBorrower()));
    }

    private static Message.Offer complete(Message.Offer offer, Message.Offer known) {
        int[] lines = offer.lines();
        return new Message.Offer(
                put(offer.lent(), lines, known.lent()),
                put(offer.usedByOthers(), lines, known.usedByOthers()),
                put(offer.allowance(), lines, known.allowance()),
                offer.draining(),
                putIfAny(offer.standing(), lines, known.standing()),
                offer.term(),
                putIfAny(offer.promised(), lines, known.promised()),
                putIfAny(offer.stranded(), lines, known.stranded()),
                offer.newerThan(),
                null);
    }

    private static Message.Demand complete(Message.Demand demand, Message.Demand known) {
        int[] lines = demand.lines();
        boolean[] warm = lines == null ? demand.warm().clone() : known.warm();
        for (int place = 0; lines != null && place < lines.length; place++) {
            warm[lines[place]] = demand.warm()[place];
        }
        return new Message.Demand(
                put(demand.returned(), lines, known.returned()),
                put(demand.need(), lines, known.need()),
                warm,
                demand.term(),
                putIfAny(demand.lacking(), lines, known.lacking()),
                demand.held(),
                demand.newerThan(),
                null);
    }

    private static long @Nullable [] putIfAny(
            long @Nullable [] figures, int @Nullable [] lines, long @Nullable [] all) {
        return figures == null ? null : put(figures, lines, all == null ? figures : all);
    }

    private static long[] put(long[] figures, int @Nullable [] lines, long[] all) {
        if (lines == null) {
            return figures.clone();
        }
        for (int place = 0; place < lines.length; place++) {
            all[lines[place]] = figures[place];
        }
        return all;
    }
}
