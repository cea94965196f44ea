package dev.tollgate.placement.flow;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One input, as rates.
 *
 * @param copies the sites that it may be read from
 * @param allowed the sites that it may visit, or null for all
 * @param named the thousandths of each of the estate's named resources, or no entries if it asks for none
 * @param steps above 0 if it holds a whole resource. Each part's share is then a multiple of one over this.
 */
record Commodity(
        int input,
        int[] copies,
        @Nullable BitSet allowed,
        double kbps,
        double millicores,
        double outputKbps,
        double[] named,
        long steps) {
    Commodity times(double share) {
        return new Commodity(
                input,
                copies,
                allowed,
                share * kbps,
                share * millicores,
                share * outputKbps,
                NamedAmounts.times(named, share),
                steps);
    }
}
