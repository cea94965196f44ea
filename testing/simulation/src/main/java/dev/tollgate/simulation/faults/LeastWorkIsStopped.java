package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.audit.SpeedSamples;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Guarantees;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Speed;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.invariants.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Three preemptible jobs that cannot slow fill an idle site, its guarantees included. A query that needs some of one job's
 * cores is then admitted with no wait. Within the stated time the least valuable job has stopped, and the others run on.
 */
final class LeastWorkIsStopped {
    static final String CHECKED = "least work stopped";

    private static final long PATIENCE = 10 * Scheduler.SECOND;

    private final class Job {
        final Query query;
        long runsUntil;
        boolean reclaimed;

        Job(Query query) {
            this.query = query;
        }

        void hear(Speed speed, long askedAt) {
            runsUntil = speed.speed() == 1 ? askedAt + Scheduler.micros(speed.validS()) : 0;
            reclaimed |= speed.stop() != null && speed.stop().reason().equals(Speed.Stop.RECLAIMED);
        }

        boolean runs() {
            return scheduler.now() < runsUntil;
        }
    }

    private final World world;
    private final Scheduler scheduler;
    private final FaultDice dice;
    private final Calls calls;
    private final Sharing sharing;
    private final List<ReplicaGroup> homes;
    private final Estate estate;
    private final List<Query> admitted = new ArrayList<>();

    LeastWorkIsStopped(World world, FaultDice dice, Calls calls, Sharing sharing) {
        this.world = world;
        this.dice = dice;
        this.calls = calls;
        this.sharing = sharing;
        scheduler = world.scheduler();
        homes = world.groups().stream().filter(group -> !group.isStopped()).toList();
        estate = homes.get(0).books().estate();
    }

    /** The estate must be at rest. False if it has no site to try. */
    boolean check() {
        List<Resource> sites = IntStream.range(0, estate.siteCount())
                .mapToObj(site -> estate.resource(estate.compute(site)))
                .filter(site -> AllCapacityReturns.canBeAskedFor(site, estate, world)
                        && unguaranteed(site) > site.capacity() / 10)
                .toList();
        if (sites.isEmpty()) {
            return false;
        }
        Resource site = dice.pick(sites);
        int cheapest = dice.below(3);
        List<Job> jobs = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            Job job = new Job(query(site, 0.33)
                    .withValue(index == cheapest ? 1 : 2 + index)
                    .withPreemptible(true)
                    .withCanSlow(false)
                    .withMaxWaitS(5));
            jobs.add(job);
            admit(job.query);
            ReplicaGroup home = homeOf(job.query);
            sharing.follow(job.query, home.cell(), home.siteOf(0), () -> true, job::hear);
        }
        await("the jobs do not all start on an idle site", () -> jobs.stream().allMatch(Job::runs));

        admit(query(site, 0.05).withValue(Query.MAX_VALUE));
        scheduler.runUntil(scheduler.now() + SpeedSamples.TAKE_BACK_US);
        if (jobs.remove(cheapest).runs()) {
            throw new Violation(this, "the least valuable job still runs at " + site.name());
        }
        if (jobs.stream().anyMatch(job -> job.reclaimed)) {
            throw new Violation(this, "more work than needed was stopped at " + site.name());
        }
        await("the other jobs do not run on", () -> jobs.stream().allMatch(Job::runs));
        admitted.forEach(query -> ask(query, new Request.Cancel(query.id()), Answer.Recorded.class::isInstance));
        return true;
    }

    private long unguaranteed(Resource site) {
        return estate.hasGuarantees(site.name())
                ? estate.resource(estate.resourceIndex(Guarantees.sharedPool(site.name())))
                        .capacity()
                : site.capacity();
    }

    private Query query(Resource site, double share) {
        String id = "rigid" + admitted.size() + estate.suffixOf(dice.pick(homes).cell());
        return RandomQueries.pinned(id, site.name(), share * (double) site.capacity() / 1e3)
                .withTenant(RandomEstate.UNLIMITED_TENANT)
                .withLeaseS(RandomQueries.LONGEST_LEASE_S);
    }

    private void admit(Query query) {
        ask(query, new Request.Submit(query, Calls.SUBMIT_TIMEOUT_MS), answer -> {
            if (answer instanceof Answer.Recorded recorded && recorded.record().lease() == null) {
                throw new Violation(
                        this, "there was room, yet " + recorded.record().decision());
            }
            return answer instanceof Answer.Recorded;
        });
        await(query.id() + " is never decided", () -> calls.open().isEmpty());
        admitted.add(query);
    }

    private void ask(Query query, Request request, Predicate<Answer> settles) {
        calls.repeat(homeOf(query).siteOf(0), homeOf(query).cell(), request, settles);
    }

    private ReplicaGroup homeOf(Query query) {
        return world.group(estate.homeOf(query.id()));
    }

    private void await(String otherwise, BooleanSupplier condition) {
        for (long end = scheduler.now() + PATIENCE; !condition.getAsBoolean(); ) {
            if (scheduler.now() > end) {
                throw new Violation(this, otherwise);
            }
            scheduler.runUntil(scheduler.now() + 10 * Scheduler.MILLISECOND);
        }
    }
}
