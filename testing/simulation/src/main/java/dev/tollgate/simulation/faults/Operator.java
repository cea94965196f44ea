package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Topology;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.World;
import java.util.List;
import java.util.function.UnaryOperator;

/** Amends the topology, and stops and fences cells. */
final class Operator {
    private final World world;
    private final Dice dice;
    private final Calls calls;
    private final RandomEstate estates;
    private Estate known;

    Operator(World world, Dice dice, Calls calls, RandomEstate estates) {
        this.world = world;
        this.dice = dice;
        this.calls = calls;
        this.estates = estates;
        known = new Estate(estates.founding());
    }

    /** The latest version that the operator has been told is durable, and has passed on to the clients. */
    Estate known() {
        return known;
    }

    void amend() {
        amend(estates::edit);
    }

    /** Gives work back to the sites that take none. Returns whether there were any. */
    boolean reopenSites() {
        boolean any =
                running().get(0).books().estate().topology().sites().stream().anyMatch(site -> site.millicores() == 0);
        if (any) {
            amend(RandomEstate::reopened);
        }
        return any;
    }

    private void amend(UnaryOperator<Topology> edit) {
        ReplicaGroup first = running().get(0);
        ClusterConfig base = first.books().estate().charter();
        Request.Amend request = new Request.Amend(edit.apply(base.topology()), base.version());
        calls.repeat(first.siteOf(0), first.cell(), request, answer -> {
            if (answer instanceof Answer.Synced synced) {
                publishOnceSpread(synced.charter());
            }
            return answer instanceof Answer.Synced || answer instanceof Answer.Invalid;
        });
    }

    void stopAndFenceCell() {
        stopAndFence(dice.pick(running()));
    }

    /** Loses the cell that numbers the versions while its last one spreads, and asks its heir for the next. */
    void amendThroughALoss() {
        if (running().size() > 2 && dice.chance(0.7)) {
            LeaderProcess heir = running().get(1).leader();
            heir.setHearsMessages(false);
            world.scheduler().after(dice.span(1, 5), () -> heir.setHearsMessages(true));
        }
        amend();
        world.scheduler().after(dice.span(0.03, 0.6), () -> {
            stopAndFence(running().get(0));
            world.scheduler().after(dice.span(0.001, 0.3), () -> {
                if (dice.chance(0.5)) {
                    stopAndFenceCell();
                }
                amend();
            });
        });
    }

    private void stopAndFence(ReplicaGroup lost) {
        if (running().size() > 1) {
            lost.stop();
            world.scheduler().after(dice.span(0.001, 3), this::fenceStoppedCells);
        }
    }

    /** All of them, since the cell that took an earlier fence may itself be lost. */
    private void fenceStoppedCells() {
        ReplicaGroup asked = dice.chance(0.5) ? running().get(0) : dice.pick(running());
        for (ReplicaGroup group : world.groups()) {
            if (group.isStopped()) {
                Request fence =
                        new Request.Fence(known.cells().get(group.cell()).name());
                calls.repeat(asked.siteOf(0), asked.cell(), fence, Answer.Synced.class::isInstance);
            }
        }
    }

    /** A version that only a lost cell had is gone with it, and queries that name its new sites are never valid. */
    private void publishOnceSpread(ClusterConfig charter) {
        long holders = running().stream()
                .filter(group -> group.books().estate().charter().equals(charter))
                .count();
        if (holders == running().size()) {
            known = new Estate(charter);
        } else if (running().get(0).books().estate().charter().equals(charter)) {
            world.scheduler().after(dice.span(0.05, 0.5), () -> publishOnceSpread(charter));
        }
    }

    private List<ReplicaGroup> running() {
        return world.groups().stream().filter(group -> !group.isStopped()).toList();
    }
}
