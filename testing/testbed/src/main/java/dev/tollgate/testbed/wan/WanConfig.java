package dev.tollgate.testbed.wan;

import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Topology;
import java.util.List;

/**
 * All that the emulator needs to start.
 *
 * @param control where it takes cuts and reports its counters, as {@code host:port}
 * @param bulkScale one byte of bulk traffic stands for this many real ones
 */
public record WanConfig(String control, Topology topology, double bulkScale, List<Gate> gates) {
    public static final double DEFAULT_BULK_SCALE = 1000;

    public static double checkScale(double scale) {
        if (!(scale >= 1 && scale <= 1e9)) {
            throw new InvalidInputException("--scale", "is " + scale + ". Give 1 to 1,000,000,000.");
        }
        return scale;
    }
}
