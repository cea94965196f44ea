package dev.tollgate.simulation.faults;

import dev.tollgate.admission.liveness.Agent;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Link;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.SimulatedNetwork;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.replay.world.World;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Strikes at random until a set time, by which it has undone all that it did. Each seed uses only some faults. */
final class Nemesis implements Watcher {
    /** Each jump may cost a tick, and a fence allows a second for them. */
    private static final int MOST_CLOCK_JUMPS = 3;

    private final World world;
    private final Scheduler scheduler;
    private final SimulatedNetwork network;
    private final FaultDice dice;
    private final Elections elections;
    private final long endsAt;
    private @Nullable Consumer<LeaderProcess> ambush;

    Nemesis(World world, FaultDice dice, Elections elections, long endsAt) {
        this.world = world;
        this.dice = dice;
        this.elections = elections;
        this.endsAt = endsAt;
        scheduler = world.scheduler();
        network = world.network();
    }

    void start() {
        List<Runnable> all = List.of(
                () -> atAnyMoment(LeaderProcess::crash),
                () -> atAnyMoment(this::pause),
                () -> atAnyMoment(leader -> switchOff(leader::setHearsCommits)),
                () -> atAnyMoment(leader -> switchOff(leader::setHearsMessages)),
                () -> elections.hold(anyGroup()),
                this::cutOneWay,
                this::partition,
                () -> cutOff(anyGroup()),
                () -> silence(anyGroup()),
                this::killSite,
                this::sickenSite,
                this::jumpClocks);
        List<Runnable> faults = dice.some(all, all.size());
        for (int strikes = (int) dice.scale(1, 40); strikes > 0; strikes--) {
            scheduler.at(dice.below((int) endsAt), dice.pick(faults));
        }
        if (dice.chance(0.75)) {
            network.setWeather(new RoughWeather(scheduler, dice));
        } else if (endsAt % 2 == 0) {
            network.setWeather(new StallingWeather(scheduler, new FaultDice(endsAt)));
        }
        world.setAddressing(this::anyoneWhoClaimsToLead);
        scheduler.at(endsAt, () -> {
            network.setWeather(scheduler::after);
            world.setAddressing(ReplicaGroup::leader);
        });
    }

    /** An ambush strikes the next leader that admits, lends, returns or amends, around the moment of the commit. */
    @Override
    public void proposed(LeaderProcess leader, Batch batch) {
        Consumer<LeaderProcess> strike = ambush;
        if (strike != null
                && scheduler.now() < endsAt
                && batch.entries().stream().anyMatch(Nemesis::isDelicate)) {
            ambush = null;
            scheduler.after(dice.span(0.0001, 0.15), () -> strike.accept(leader));
        }
    }

    private void atAnyMoment(Consumer<LeaderProcess> strike) {
        if (dice.chance(0.5)) {
            strike.accept(anyGroup().leader());
        } else {
            ambush = strike;
        }
    }

    private static boolean isDelicate(Entry entry) {
        return entry instanceof Entry.Admit
                || entry instanceof Entry.Lent
                || entry instanceof Entry.Returned
                || entry instanceof Entry.Amend;
    }

    private LeaderProcess anyoneWhoClaimsToLead(ReplicaGroup group) {
        if (dice.chance(0.6)) {
            return group.leader();
        }
        List<LeaderProcess> running = group.running();
        return running.isEmpty() ? group.leader() : dice.pick(running);
    }

    private void switchOff(Consumer<Boolean> setter) {
        setter.accept(false);
        later(() -> setter.accept(true));
    }

    private void pause(LeaderProcess leader) {
        leader.pause();
        later(leader::resume);
    }

    private void cutOneWay() {
        List<Link> links = network.estate().topology().links();
        if (!links.isEmpty()) {
            Link link = dice.pick(links);
            boolean forward = dice.chance(0.5);
            int from = network.estate().siteIndex(forward ? link.a() : link.b());
            int to = network.estate().siteIndex(forward ? link.b() : link.a());
            network.setCut(from, to, true);
            later(() -> network.setCut(from, to, false));
        }
    }

    private void partition() {
        network.isolate(IntStream.range(0, network.estate().siteCount())
                .filter(site -> dice.chance(0.3))
                .toArray());
        later(network::heal);
    }

    /** The other leaders hear no more from the cell, though its sites still answer. */
    void silence(ReplicaGroup group) {
        if (scheduler.now() < endsAt) {
            world.setMuted(group.cell(), true);
            if (dice.chance(0.7)) {
                // A new leader knows nothing of the silent cell but what is in the log.
                scheduler.after(dice.span(0.01, 1), () -> world.groups().forEach(elections::hold));
            }
            scheduler.at(
                    Math.min(endsAt, scheduler.now() + dice.span(2, 20)), () -> world.setMuted(group.cell(), false));
        }
    }

    void cutOff(ReplicaGroup group) {
        network.isolate(
                IntStream.range(0, group.replicaCount()).map(group::siteOf).toArray());
        later(network::heal);
    }

    private void killSite() {
        int site = anySite();
        world.setSiteDown(site, true);
        later(() -> world.setSiteDown(site, false));
    }

    private void sickenSite() {
        int site = anySite();
        world.setHealthyMillicores(site, dice.below(4) * 2000L);
        later(() -> world.setHealthyMillicores(site, Agent.FULLY_HEALTHY));
    }

    private void jumpClocks() {
        ReplicaGroup group = anyGroup();
        group.leader().jumpWallClock((dice.chance(0.5) ? 1 : -1) * dice.span(0.1, 1e6) / Scheduler.MILLISECOND);
        if (group.clockJumpsSince(0) < MOST_CLOCK_JUMPS) {
            group.jumpClock(dice.span(0.01, 1e5));
        }
    }

    private void later(Runnable undo) {
        scheduler.at(Math.min(endsAt, scheduler.now() + dice.span(0.1, 10)), undo);
    }

    private ReplicaGroup anyGroup() {
        return dice.pick(world.groups());
    }

    private int anySite() {
        return dice.below(network.estate().siteCount());
    }
}
