package dev.tollgate.simulation.faults;

import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.World;

/** Archives each cell's events within moments, so that most retries, cancellations and late completions find their IDs gone. */
final class Archives {
    private final World world;
    private final FaultDice dice;
    private final long faultsEndAt;

    Archives(World world, FaultDice dice, long faultsEndAt) {
        this.world = world;
        this.dice = dice;
        this.faultsEndAt = faultsEndAt;
    }

    /** The last step is when the faults end, and leaves every store up. */
    void step() {
        long now = world.scheduler().now();
        boolean faulty = now < faultsEndAt;
        for (ReplicaGroup group : world.groups()) {
            group.archive().uploadUpTo(group.books().lastSeq());
            group.archive().setDown(faulty && dice.chance(0.2));
            group.archive().setMistaking(faulty);
        }
        if (faulty) {
            world.scheduler().at(Math.min(faultsEndAt, now + dice.span(0.01, 1)), this::step);
        }
    }
}
