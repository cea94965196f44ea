package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Takes a cell away for about as long as its loans' term, or far longer, while all cells hold leases of every length.
 * The holders go on renewing whatever they are told, and the operator may take the cell for dead.
 */
final class LongOutage {
    private final World world;
    private final Scheduler scheduler;
    private final FaultDice dice;
    private final Calls calls;
    private final Elections elections;
    private long endsAt;
    private int count;

    LongOutage(World world, FaultDice dice, Calls calls, Elections elections) {
        this.world = world;
        this.dice = dice;
        this.calls = calls;
        this.elections = elections;
        scheduler = world.scheduler();
    }

    /**
     * Returns once it has undone all that it did, and whether there were cells enough to do anything.
     *
     * @param alongside starts further traffic, which is to end at the time that it is given
     */
    boolean strike(Operator operator, LongConsumer alongside) {
        List<ReplicaGroup> running =
                world.groups().stream().filter(group -> !group.isStopped()).toList();
        if (running.size() < 2) {
            return false;
        }
        new EveryQueryEnds(world, calls).await();
        long startsAt = scheduler.now() + dice.span(1, 8);
        long returnsAt = startsAt + (dice.chance(0.5) ? dice.span(84, 95) : dice.span(95, 150));
        endsAt = returnsAt + dice.span(0.1, 12);
        alongside.accept(endsAt);
        long[][] busy = {{scheduler.now(), startsAt}, {startsAt, endsAt}, {returnsAt - 3 * Scheduler.SECOND, endsAt}};
        for (long[] span : busy) {
            sometimes(dice.between(4, 16), span, () -> hold(operator.known()));
            sometimes(dice.below(3), span, () -> elections.hold(dice.pick(running)));
            sometimes(dice.chance(0.15) ? 1 : 0, span, operator::amend);
        }
        world.network().setWeather(dice.chance(0.5) ? new RoughWeather(scheduler, dice) : scheduler::after);
        scheduler.runUntil(startsAt);
        ReplicaGroup victim = dice.pick(running);
        Consumer<Boolean> away = outage(victim);
        away.accept(true);
        if (dice.chance(0.7)) {
            scheduler.after(dice.span(1, 60), () -> fenceByMistake(victim, dice.pick(running)));
        }
        scheduler.runUntil(returnsAt);
        away.accept(false);
        scheduler.runUntil(endsAt);
        world.network().setWeather(scheduler::after);
        new EveryQueryEnds(world, calls).await();
        if (running.stream().anyMatch(group -> group.books().fenced(victim.cell()))) {
            victim.stop();
            operator.giveUp(victim);
        }
        return true;
    }

    /** The cell runs on, and its holders renew. Loans that never lapse rest on the operator's word, so there must be none. */
    private void fenceByMistake(ReplicaGroup victim, ReplicaGroup asked) {
        Estate estate = victim.books().estate();
        if (estate.charter().resources().stream().noneMatch(name -> name.contains(":"))) {
            world.ask(asked.siteOf(0), asked.cell(), new Request.Fence(victim.name()), answer -> {});
        }
    }

    private Consumer<Boolean> outage(ReplicaGroup victim) {
        int[] sites =
                IntStream.range(0, victim.replicaCount()).map(victim::siteOf).toArray();
        LeaderProcess leader = victim.leader();
        return dice.<Consumer<Boolean>>pick(List.of(
                away -> IntStream.of(sites).forEach(site -> world.setSiteDown(site, away)),
                away -> leader.setHearsMessages(!away),
                away -> {
                    world.network().heal();
                    world.network().isolate(away ? sites : new int[0]);
                },
                away -> {
                    world.network().heal();
                    world.network().isolate(away ? sites : new int[0]);
                    if (away) {
                        leader.pause();
                    } else {
                        leader.resume();
                    }
                }));
    }

    private void hold(Estate estate) {
        String id = "long" + count++ + "@"
                + estate.site(dice.below(estate.siteCount())).name();
        // Free to run away from its copy, so that many are admitted, and some fill what lapses.
        String copy = estate.site(dice.below(estate.siteCount())).name();
        Query query = Query.of(id, 8, List.of(Input.of(List.of(copy), dice.scale(0.01, 1), dice.scale(0.2, 24))))
                .withValue(1000)
                .withTenant(dice.pick(RandomEstate.TENANTS))
                .withLeaseS(dice.chance(0.4) ? dice.between(5, 60) : dice.between(61, 180));
        int home = estate.homeOf(id);
        int site = world.group(home).siteOf(0);
        world.ask(site, home, new Request.Submit(query, Calls.SUBMIT_TIMEOUT_MS), answer -> {});
        long period = Scheduler.micros(query.leaseS() * dice.scale(0.05, 1.5));
        for (long at = scheduler.now() + period; at < endsAt; at += period) {
            Request request = dice.chance(0.85) ? new Request.Renew(id) : new Request.Get(id);
            scheduler.at(at, () -> world.ask(site, home, request, answer -> {}));
        }
        calls.plan(
                endsAt + dice.span(0.1, 5),
                () -> calls.repeat(site, home, new Request.Cancel(id), Answer.Recorded.class::isInstance));
    }

    private void sometimes(int times, long[] span, Runnable action) {
        for (int i = 0; i < times; i++) {
            scheduler.at(span[0] + dice.below((int) (span[1] - span[0])), action);
        }
    }
}
