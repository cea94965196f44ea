package dev.tollgate.simulation.faults;

import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.List;

/** Slows disks and starves leaders and agents until a set time. It has dice of its own, and so changes no other seed. */
final class Sickness {
    private static final double RUNNING_SHARE = 0.1;

    private final World world;
    private final Scheduler scheduler;
    private final FaultDice dice;
    private final Elections elections;
    private final long endsAt;

    Sickness(World world, Elections elections, long endsAt) {
        this.world = world;
        this.elections = elections;
        this.endsAt = endsAt;
        scheduler = world.scheduler();
        dice = new FaultDice(~endsAt);
    }

    static boolean strikes(long seed) {
        return Math.floorMod(seed, 5) == 4;
    }

    void start() {
        List<Runnable> faults = List.of(this::slowDisks, this::starveLeader, this::starveAgent);
        for (int strikes = dice.between(1, 8); strikes > 0; strikes--) {
            scheduler.at(dice.below((int) endsAt), dice.pick(faults));
        }
    }

    private void slowDisks() {
        ReplicaGroup group = dice.pick(world.groups());
        long sync = dice.span(0.02, 1);
        long until = someTimeFromNow();
        double share = dice.pick(List.of(0.0, 0.3, 1.0));
        boolean atLeader = dice.chance(0.7);
        for (int index = 0; index < group.replicaCount(); index++) {
            int replica = index;
            if (replica == group.leader().replica() ? atLeader : dice.chance(share)) {
                group.setDiskDelay(replica, sync);
                scheduler.at(until, () -> group.setDiskDelay(replica, 0));
            }
        }
        maybeHandOver(group, until);
    }

    private void starveLeader() {
        ReplicaGroup group = dice.pick(world.groups());
        LeaderProcess leader = group.leader();
        long until = someTimeFromNow();
        stutter(leader::pause, leader::resume, until);
        maybeHandOver(group, until);
    }

    private void starveAgent() {
        int site = dice.below(world.network().estate().siteCount());
        stutter(() -> world.pauseAgent(site), () -> world.resumeAgent(site), someTimeFromNow());
    }

    private void stutter(Runnable pause, Runnable resume, long until) {
        long period = dice.span(0.05, 0.8);
        for (long at = scheduler.now(); at < until; at += period) {
            scheduler.at(at, pause);
            scheduler.at(Math.min(until, at + (long) (period * (1 - RUNNING_SHARE))), resume);
        }
    }

    private void maybeHandOver(ReplicaGroup group, long until) {
        if (dice.chance(0.5)) {
            scheduler.at(Math.min(until, scheduler.now() + dice.span(0.5, 5)), () -> elections.hold(group));
        }
    }

    private long someTimeFromNow() {
        return Math.min(endsAt, scheduler.now() + dice.span(1, 20));
    }
}
