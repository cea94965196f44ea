package dev.tollgate.placement.flow;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Work that is placed as one: a splittable input, or inputs that must all run at one site.
 *
 * @param members the one that is dearest to move comes first
 * @param sites where it may run, or null for anywhere
 */
record FlowTask(
        Commodity[] members, boolean whole, @Nullable BitSet sites, double millicores, double outputKbps) {
    boolean mayRunAt(int site) {
        return sites == null || sites.get(site);
    }
}
