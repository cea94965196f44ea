package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.CellLayout;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.replay.world.Watchers;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.ThreeContinents;
import dev.tollgate.simulation.invariants.GroupAnswers;
import dev.tollgate.simulation.invariants.Invariant;
import java.util.ArrayList;
import java.util.List;

/** The three continents under every invariant, for a scenario to script. Its clients never end a lease. */
final class Stage {
    record Admitted(long at, Event.Admit event) {}

    final FaultDice dice;
    final Estate estate;
    final World world;
    final Scheduler scheduler;
    final List<Admitted> admitted = new ArrayList<>();
    private final List<Watcher> watchers = new ArrayList<>();
    private final List<Invariant> invariants;
    final Calls calls;

    Stage(int cells, long seed) {
        this(ThreeContinents.TOPOLOGY, cells, seed);
    }

    Stage(Topology topology, int cells, long seed) {
        this(topology, cells, seed, Invariant.class);
    }

    /** Only the checks of that class run. */
    Stage(Topology topology, int cells, long seed, Class<?> checker) {
        this(topology, cells, seed, checker, FeatureLevel.LATEST);
    }

    Stage(Topology topology, int cells, long seed, Class<?> checker, int featureLevel) {
        this(ClusterConfig.found(topology, CellLayout.of(topology, cells, 3)).foundedAt(featureLevel), seed, checker);
    }

    Stage(ClusterConfig config, long seed, Class<?> checker) {
        dice = new FaultDice(seed);
        estate = new Estate(config);
        world = new World(estate, Policies.named(Policies.DEFAULT));
        scheduler = world.scheduler();
        calls = new Calls(world);
        invariants = Invariant.all(world).stream()
                .filter(one -> checker.isInstance(one) || one instanceof Invariant.Bookkeeper)
                .toList();
        watchers.addAll(invariants);
        watchers.add(new GroupAnswers(invariants));
        watchers.add(new Watcher() {
            @Override
            public void recorded(int cell, Event event) {
                if (event instanceof Event.Admit admit) {
                    admitted.add(new Admitted(scheduler.now(), admit));
                }
            }
        });
        world.found(config, new Watchers(watchers));
        new Elections(world, dice).start();
    }

    void watch(Watcher watcher) {
        watchers.add(watcher);
    }

    void runFor(double seconds) {
        scheduler.runUntil(scheduler.now() + Scheduler.micros(seconds));
    }

    String anySite() {
        return estate.site(dice.below(estate.siteCount())).name();
    }

    void submit(Query query) {
        calls.repeat(
                estate.siteIndex(QueryId.siteOf(query.id())),
                estate.homeOf(query.id()),
                new Request.Submit(query, Calls.SUBMIT_TIMEOUT_MS),
                Answer.Recorded.class::isInstance);
    }

    void change(Request request) {
        calls.repeat(world.group(0).siteOf(0), 0, request, Answer.Synced.class::isInstance);
        runFor(10);
    }

    long reserved(String resource) {
        return world.groups().stream()
                .mapToLong(group -> group.books().reserved()[estate.resourceIndex(resource)])
                .sum();
    }

    /** Throws unless every query is decided, every lease ends, and one query can then take any whole resource. */
    void checkRecovery() {
        new EveryQueryEnds(world, calls).await();
        new AllCapacityReturns(world, dice, calls).check();
        runFor(1);
        invariants.forEach(Invariant::checkAtRest);
    }
}
