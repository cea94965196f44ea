package dev.tollgate.placement.flow;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Work that is placed as one: a splittable input, or inputs that must all run at one site.
 *
 * @param members the one that is dearest to move comes first
 * @param sites where it may run, or null for anywhere
 * @param named the sum of its members'
 */
record FlowTask(
        Commodity[] members,
        boolean whole,
        @Nullable BitSet sites,
        double millicores,
        double outputKbps,
        double[] named) {
    /** A share of it. */
    FlowTask times(double share) {
        Commodity[] scaled = Arrays.stream(members).map(one -> one.times(share)).toArray(Commodity[]::new);
        return new FlowTask(
                scaled, whole, sites, share * millicores, share * outputKbps, NamedAmounts.times(named, share));
    }

    boolean mayRunAt(int site) {
        return sites == null || sites.get(site);
    }
}
