package dev.tollgate.testbed.wan;

import dev.tollgate.model.InvalidInputException;

/**
 * What befalls packets between sites of different regions.
 *
 * @param percent of the packets in each direction
 * @param jitterMs each write takes up to this much longer, and stays in order
 */
public record PacketLoss(double percent, double jitterMs) {
    public static final PacketLoss NONE = new PacketLoss(0, 0);

    public PacketLoss {
        if (!(percent >= 0 && percent <= 50)) {
            throw new InvalidInputException("PERCENT", "must be from 0 to 50. To lose everything, cut the link.");
        }
        if (!(jitterMs >= 0 && jitterMs <= 10_000)) {
            throw new InvalidInputException("--jitter-ms", "must be from 0 to 10000.");
        }
    }
}
