package dev.tollgate.simulation.faults;

import dev.tollgate.replay.world.World;
import java.util.List;

/** Has leaders probe as on a large estate, with its pauses between rounds and its tours. It has dice of its own. */
final class RandomTours {
    /** This seed and the 999,999 after it have tours, and {@link RandomCoreHours} too. */
    static final long FIRST_SEED = 12_000_000;

    /** This seed and the 499,999 after it have tours too, on estates whose cells have several sites close together. */
    static final long FIRST_SEED_WITH_HUBS = 14_000_000;

    /** In this seed and the 499,999 after it, the agents that clients call start probes. */
    static final long FIRST_SEED_WITH_EARLY_PROBES = 14_500_000;

    /** With the least, only the larger rounds go on tours. With the greatest, all have the longest pause and slack. */
    private static final List<Integer> WEIGHTS = List.of(16, 64, 200, 500);

    private RandomTours() {}

    static boolean areIn(long seed) {
        return seed >= FIRST_SEED && seed < FIRST_SEED + 1_000_000;
    }

    static boolean haveHubsIn(long seed) {
        return seed >= FIRST_SEED_WITH_HUBS && seed < FIRST_SEED_WITH_EARLY_PROBES;
    }

    static void addTo(World world, long seed) {
        FaultDice dice = new FaultDice(Long.rotateLeft(seed, 16));
        if (areIn(seed) || haveHubsIn(seed)) {
            world.setProbeWeight(dice.pick(WEIGHTS));
        }
        if (seed >= FIRST_SEED_WITH_EARLY_PROBES && seed < FIRST_SEED_WITH_EARLY_PROBES + 500_000) {
            world.probeEarly();
        }
        if (haveHubsIn(seed)) {
            world.setLeastForHubs(dice.between(1, 6));
        }
    }
}
