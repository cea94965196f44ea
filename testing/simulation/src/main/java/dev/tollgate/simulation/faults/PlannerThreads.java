package dev.tollgate.simulation.faults;

import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.SplittableRandom;

/** Has leaders plan as busy ones do: on other threads, while the room changes. It has dice of its own. */
final class PlannerThreads {
    /** Three in seven seeds after this one. */
    static final long LAST_SEED_WITHOUT = 6_000_000;

    /** After this one, half of a round is booked while the rest is still being drafted. */
    static final long LAST_SEED_OF_WHOLE_ROUNDS = 14_000_000;

    private static final long LONGEST_ROUND = 10 * Scheduler.MILLISECOND;

    private PlannerThreads() {}

    static void addTo(World world, long seed) {
        if (seed > LAST_SEED_WITHOUT && seed % 7 < 3) {
            SplittableRandom dice = new SplittableRandom(seed);
            world.setDraftingTimes(() -> dice.nextLong(LONGEST_ROUND));
            world.setDraftsEndEarly(seed > LAST_SEED_OF_WHOLE_ROUNDS);
        }
    }
}
