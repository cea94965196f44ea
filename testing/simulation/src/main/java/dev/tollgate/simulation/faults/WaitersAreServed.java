package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.invariants.Violation;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A waiting query that could fit is not passed over for ever. On an estate at rest, small queries come to one site faster
 * than they end, so that it is never empty by chance. A query that needs most of the site must still be admitted.
 *
 * <p>The large query and the small ones come from any cells, which may own the site or borrow it. Neither the large query's
 * length, nor that of a query which its cell runs there, says when the others end. Below feature level 5 all come from the
 * site's owner, since no room is held across cells.
 */
final class WaitersAreServed {
    static final String SERVED = "large waiter served";

    private static final long GAP = Scheduler.SECOND / 4;
    private static final double SMALL_S = 3;
    private static final double LONG_S = 3600;
    private static final double WAIT_S = 30;
    private static final double SMALL_VALUE = 1000;

    private final World world;
    private final FaultDice dice;
    private final Calls calls;
    private final double valueOfTheLarge;
    private int small;
    private boolean served;

    /** A large query that is worth too little gets no room held, which serves as a planted bug. */
    WaitersAreServed(World world, FaultDice dice, Calls calls, double valueOfTheLarge) {
        this.world = world;
        this.dice = dice;
        this.calls = calls;
        this.valueOfTheLarge = valueOfTheLarge;
    }

    /** Returns false if no site is fit for the check. */
    boolean check() {
        new EveryQueryEnds(world, calls).await();
        List<ReplicaGroup> cells =
                world.groups().stream().filter(group -> !group.isStopped()).toList();
        ReplicaGroup home = dice.pick(cells);
        boolean acrossCells =
                cells.stream().allMatch(cell -> cell.books().estate().has(Capability.STATED_ENDS));
        Estate estate = home.books().estate();
        List<Resource> sites = IntStream.range(0, estate.siteCount())
                .mapToObj(site -> estate.resource(estate.compute(site)))
                .filter(site -> AllCapacityReturns.canBeAskedFor(site, estate, world))
                .filter(site -> site.capacity() >= 1000 && !estate.hasGuarantees(site.name()))
                .filter(site -> acrossCells || site.owner() == home.cell())
                .toList();
        if (sites.isEmpty()) {
            return false;
        }
        Resource site = dice.pick(sites);
        List<ReplicaGroup> streams = acrossCells ? List.of(dice.pick(cells), dice.pick(cells)) : List.of(home);
        Query lasting = at(site, "lasting", home, 0.01, LONG_S)
                .value(Query.MAX_VALUE)
                .leaseS(2 * WAIT_S)
                .build();
        if (dice.chance(0.5)) {
            submit(home, lasting, 2 * SMALL_S + WAIT_S, decision -> {});
        }
        Scheduler scheduler = world.scheduler();
        long largeAt = scheduler.now() + Scheduler.micros(2 * SMALL_S);
        long giveUpAt = largeAt + Scheduler.micros(WAIT_S + 5);
        calls.plan(largeAt, () -> submitLarge(home, site));
        while (!served) {
            if (scheduler.now() > giveUpAt) {
                throw new Violation(this, "the large query at " + site.name() + " was never decided");
            }
            submitSmall(dice.pick(streams), site);
            scheduler.runUntil(scheduler.now() + GAP);
        }
        new EveryQueryEnds(world, calls).await();
        return true;
    }

    private void submitLarge(ReplicaGroup home, Resource site) {
        Query large = at(site, "large", home, 0.9, dice.chance(0.5) ? SMALL_S : LONG_S)
                .value(valueOfTheLarge)
                .maxWaitS(WAIT_S)
                .build();
        submit(home, large, SMALL_S, decision -> {
            if (decision instanceof Decision.Rejection) {
                throw new Violation(this, "it was passed over at " + site.name() + " to the end: " + decision);
            }
            served = true;
        });
    }

    private void submitSmall(ReplicaGroup home, Resource site) {
        submit(
                home,
                at(site, "small" + small++, home, 0.1, SMALL_S)
                        .value(SMALL_VALUE)
                        .build(),
                SMALL_S,
                decision -> {});
    }

    private void submit(ReplicaGroup home, Query query, double runsS, Consumer<Decision> decided) {
        int client = home.siteOf(0);
        calls.repeat(client, home.cell(), new Request.Submit(query, Calls.SUBMIT_TIMEOUT_MS), answer -> {
            if (!(answer instanceof Answer.Recorded recorded)) {
                return false;
            }
            decided.accept(recorded.record().decision());
            if (recorded.record().promisesTime()) {
                Request complete = new Request.Complete(query.id(), null);
                calls.plan(
                        world.scheduler().now() + Scheduler.micros(runsS),
                        () -> calls.repeat(client, home.cell(), complete, Answer.Recorded.class::isInstance));
            }
            return true;
        });
    }

    private static Query.Builder at(Resource site, String name, ReplicaGroup home, double share, double plannedS) {
        List<String> only = List.of(site.name());
        String id = "starving-" + name + home.books().estate().suffixOf(home.cell());
        return Query.builder(id, plannedS, List.of(Input.of(only, 0, share * site.capacity() / 1000)))
                .tenant(RandomEstate.UNLIMITED_TENANT)
                .computeSites(only)
                .leaseS(2 * SMALL_S);
    }
}
