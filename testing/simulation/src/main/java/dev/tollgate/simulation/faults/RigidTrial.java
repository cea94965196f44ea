package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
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
import org.jspecify.annotations.Nullable;

/** What the checks of preemptible work that cannot slow have in common: an idle site, and queries that are sure to fit there. */
final class RigidTrial {
    private static final long PATIENCE = 10 * Scheduler.SECOND;

    final class Job {
        final Query query;
        long runsUntil;
        boolean reclaimed;
        boolean ended;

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

    private final Object checker;
    private final World world;
    private final Scheduler scheduler;
    private final FaultDice dice;
    private final Calls calls;
    private final Sharing sharing;
    private final List<ReplicaGroup> homes;
    private final Estate estate;
    private final List<Query> admitted = new ArrayList<>();
    private final String prefix;
    private int queries;

    /** {@code prefix} begins its IDs. */
    RigidTrial(Object checker, String prefix, World world, FaultDice dice, Calls calls, Sharing sharing) {
        this.checker = checker;
        this.prefix = prefix;
        this.world = world;
        this.dice = dice;
        this.calls = calls;
        this.sharing = sharing;
        scheduler = world.scheduler();
        homes = world.groups().stream().filter(group -> !group.isStopped()).toList();
        estate = homes.get(0).books().estate();
    }

    /** Null if the estate has no site to try. */
    @Nullable
    Resource pickSite() {
        List<Resource> sites = IntStream.range(0, estate.siteCount())
                .mapToObj(site -> estate.resource(estate.compute(site)))
                .filter(site -> AllCapacityReturns.canBeAskedFor(site, estate, world)
                        && unguaranteed(site) > site.capacity() / 10)
                .toList();
        return sites.isEmpty() ? null : dice.pick(sites);
    }

    Job job(Resource site, double share, double value) {
        return new Job(query(site, share)
                .withValue(value)
                .withPreemptible(true)
                .withCanSlow(false)
                .withMaxWaitS(5));
    }

    /** Its holder calls a node of its home. */
    void follow(Job job) {
        ReplicaGroup home = homeOf(job.query);
        sharing.follow(job.query, home.cell(), home.siteOf(0), () -> !job.ended, job::hear);
    }

    void cancel(Query query) {
        ask(query, new Request.Cancel(query.id()), Answer.Recorded.class::isInstance);
    }

    void cancelAll() {
        admitted.forEach(this::cancel);
    }

    void awaitAnswers() {
        await("a request is never answered", () -> calls.open().isEmpty());
    }

    long unguaranteed(Resource site) {
        return estate.hasGuarantees(site.name())
                ? estate.resource(estate.resourceIndex(Guarantees.sharedPool(site.name())))
                        .capacity()
                : site.capacity();
    }

    Query query(Resource site, double share) {
        String id = prefix + queries++ + estate.suffixOf(dice.pick(homes).cell());
        return RandomQueries.pinned(id, site.name(), share * (double) site.capacity() / 1e3)
                .withTenant(RandomEstate.UNLIMITED_TENANT)
                .withLeaseS(RandomQueries.LONGEST_LEASE_S);
    }

    void admit(Query query) {
        ask(query, new Request.Submit(query, Calls.SUBMIT_TIMEOUT_MS), answer -> {
            if (answer instanceof Answer.Recorded recorded && recorded.record().lease() == null) {
                throw new Violation(
                        checker, "there was room, yet " + recorded.record().decision());
            }
            return answer instanceof Answer.Recorded;
        });
        await(query.id() + " is never decided", () -> calls.open().isEmpty());
        admitted.add(query);
    }

    void ask(Query query, Request request, Predicate<Answer> settles) {
        calls.repeat(homeOf(query).siteOf(0), homeOf(query).cell(), request, settles);
    }

    ReplicaGroup homeOf(Query query) {
        return world.group(estate.homeOf(query.id()));
    }

    void await(String otherwise, BooleanSupplier condition) {
        for (long end = scheduler.now() + PATIENCE; !condition.getAsBoolean(); ) {
            if (scheduler.now() > end) {
                throw new Violation(checker, otherwise);
            }
            scheduler.runUntil(scheduler.now() + 10 * Scheduler.MILLISECOND);
        }
    }
}
