package dev.tollgate.simulation.faults;

import dev.tollgate.ledger.Snapshot;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;

/**
 * Starts all of one cell's replicas on empty disks, or on a backup from the time of the faults. It strikes when the
 * other cells can be reached, since nothing can tell a cell that is cut off that it has gone back.
 */
final class LostDisks {
    /** For the others to log how far the cell has come. */
    private static final long NOTICE = 3 * Scheduler.SECOND;

    private static final int RESENDS = 5;

    private final World world;
    private final FaultDice dice;
    private final Elections elections;
    private final ReplicaGroup victim;
    private Snapshot backup;

    LostDisks(World world, FaultDice dice, Elections elections, long faultsEndAt) {
        this.world = world;
        this.dice = dice;
        this.elections = elections;
        victim = dice.pick(world.groups());
        backup = Snapshot.founding(victim.books().estate().charter(), victim.cell());
        if (dice.chance(0.7)) {
            world.scheduler().at(dice.below((int) faultsEndAt), () -> backup = victim.backup());
        }
    }

    /** Returns whether it did. Every other leader may have changed too, so that only the logs know. */
    boolean strike(Operator operator, Clients clients) {
        Scheduler scheduler = world.scheduler();
        if (victim.isStopped()
                || operator.running().size() < 2
                || backup.lastSeq() == victim.books().lastSeq()) {
            return false;
        }
        scheduler.runUntil(scheduler.now() + NOTICE);
        victim.stop();
        if (dice.chance(0.5)) {
            operator.running().forEach(elections::hold);
        }
        scheduler.runUntil(scheduler.now() + dice.span(0.001, 3));
        victim.goBackTo(backup);
        for (int i = 0; i < RESENDS; i++) {
            clients.resend(0.2, operator.known());
            scheduler.runUntil(scheduler.now() + dice.span(0.01, 2));
        }
        operator.giveUp(victim);
        return true;
    }
}
