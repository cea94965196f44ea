package dev.tollgate.placement.flow;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One input, as rates.
 *
 * @param copies the sites that it may be read from
 * @param allowed the sites that it may visit, or null for all
 */
record Commodity(int input, int[] copies, @Nullable BitSet allowed, double kbps, double millicores, double outputKbps) {
    Commodity times(double share) {
        return new Commodity(input, copies, allowed, share * kbps, share * millicores, share * outputKbps);
    }
}
