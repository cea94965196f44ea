package dev.tollgate.simulation.faults;

import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.List;
import java.util.stream.IntStream;

/** Replaces a leader that is dead, paused or cut off from its majority, after a random timeout. */
final class Elections {
    private static final long POLL = 200 * Scheduler.MILLISECOND;
    private static final double TIMEOUT_CHANCE = 0.25;

    private final World world;
    private final FaultDice dice;

    Elections(World world, FaultDice dice) {
        this.world = world;
        this.dice = dice;
    }

    void start() {
        world.scheduler().every(POLL, () -> world.groups().forEach(this::poll));
    }

    /** The new leader may have any part of the old one's uncommitted log, and may start from a stored snapshot. */
    void hold(ReplicaGroup group) {
        List<Integer> candidates = IntStream.range(0, group.replicaCount())
                .filter(replica -> group.hasMajority(replica) && !isPaused(group, replica))
                .boxed()
                .toList();
        if (group.isStopped() || candidates.isEmpty()) {
            return;
        }
        LeaderProcess old = group.leader();
        if (dice.chance(0.5)) {
            group.restore();
        }
        group.elect(dice.pick(candidates), dice.between(0, old.uncommittedBatches()));
        if (dice.chance(0.2)) {
            group.leader().awaitWitnesses();
        }
        world.scheduler().after(dice.span(0.01, 6), old::resign);
    }

    private void poll(ReplicaGroup group) {
        if (!group.leader().isWorking() && dice.chance(TIMEOUT_CHANCE)) {
            hold(group);
        }
    }

    private static boolean isPaused(ReplicaGroup group, int replica) {
        return group.running().stream().anyMatch(process -> process.replica() == replica && process.isPaused());
    }
}
