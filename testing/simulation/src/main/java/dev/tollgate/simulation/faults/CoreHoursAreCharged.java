package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.CoreHours;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Resource;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.invariants.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A tenant gets a budget of core-hours. Three like queries of any cells, one of them preemptible, declare a second and run
 * on. They must use up the budget together, and then end, within what counting late allows.
 */
final class CoreHoursAreCharged {
    static final String CHECKED = "core-hours spent";

    static final String TENANT = "metered";
    private static final double LEASE_S = 3;

    /** For each query. */
    private static final double ALLOWED_S = 15;

    /** A note of spare may be 5 s old, and comes as often. Then come the doubt about a refund, and the last lease. */
    private static final double LATEST_S = ALLOWED_S + 2 * 5 + 3 + LEASE_S;

    private final World world;
    private final Scheduler scheduler;
    private final Calls calls;
    private final Operator operator;
    private final RigidTrial trial;
    private final Map<String, QueryRecord> ended = new HashMap<>();

    CoreHoursAreCharged(World world, FaultDice dice, Calls calls, Sharing sharing, Operator operator) {
        this.world = world;
        this.calls = calls;
        this.operator = operator;
        scheduler = world.scheduler();
        trial = new RigidTrial(this, "metered", world, dice, calls, sharing);
    }

    /** The estate must be at rest. False if it has no site to try, or the day ends meanwhile. */
    boolean check() {
        Resource site = trial.pickSite();
        if (site == null) {
            return false;
        }
        double share = 0.2 * (double) trial.unguaranteed(site) / (double) site.capacity();
        List<RigidTrial.Job> jobs = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            jobs.add(trial.new Job(trial.query(site, share).toBuilder()
                    .tenant(TENANT)
                    .durationS(1)
                    .leaseS(LEASE_S)
                    .maxWaitS(5)
                    .value(Query.MAX_VALUE)
                    .preemptible(index == 2)
                    .build()));
        }
        List<TenantLimit> others = operator.known().topology().tenants();
        TenantLimit limit = TenantLimit.named(TENANT)
                .maxDailyCoreHours(3 * jobs.get(0).query.cores() * ALLOWED_S / 3600)
                .build();
        setTenants(Stream.concat(others.stream(), Stream.of(limit)).toList());
        boolean checked = operator.known().tenants().find(TENANT) != null && runUntilSpent(jobs);
        setTenants(others);
        return checked;
    }

    private boolean runUntilSpent(List<RigidTrial.Job> jobs) {
        long day = today();
        long start = scheduler.now();
        for (RigidTrial.Job job : jobs) {
            trial.ask(job.query, new Request.Submit(job.query, Calls.SUBMIT_TIMEOUT_MS), answer -> {
                if (answer instanceof Answer.Recorded yes) {
                    keep(job, yes.record());
                    trial.follow(job);
                }
                return answer instanceof Answer.Recorded;
            });
        }
        trial.awaitAnswers();
        long running = scheduler.now();
        if (!ended.isEmpty()) {
            jobs.forEach(job -> trial.cancel(job.query));
            return false;
        }
        scheduler.runUntil(start + Scheduler.micros(ALLOWED_S));
        boolean early = !ended.isEmpty();
        scheduler.runUntil(running + Scheduler.micros(LATEST_S));
        Map<String, QueryRecord> inTime = Map.copyOf(ended);
        long counted = counted();
        jobs.forEach(job -> trial.cancel(job.query));
        if (day != today()) {
            return false;
        }
        String budget = CoreHours.budgetName(TENANT);
        if (early || inTime.size() < jobs.size()) {
            throw new Violation(
                    this, (early ? "a query ended before " : "a query ran on long after ") + budget + " was spent");
        }
        long capacity = operator.known()
                .resource(operator.known().resourceIndex(budget))
                .capacity();
        if (counted != capacity) {
            throw new Violation(this, "the cells count " + counted + " of " + budget + ", which is " + capacity);
        }
        for (QueryRecord record : inTime.values()) {
            Lease.Preempted why = record.lease() == null ? null : record.lease().preempted();
            if (why == null || !why.at().equals(budget)) {
                throw new Violation(this, record.id() + " does not say that it ran out of " + budget);
            }
        }
        return true;
    }

    private void keep(RigidTrial.Job job, QueryRecord record) {
        if (!record.held()) {
            job.ended = true;
            ended.put(record.id(), record);
            return;
        }
        scheduler.after(
                Scheduler.SECOND / 2,
                () -> trial.ask(job.query, new Request.Renew(record.id()), answer -> {
                    QueryRecord next = answer instanceof Answer.Recorded yes
                            ? yes.record()
                            : answer instanceof Answer.Conflict no ? no.record() : null;
                    if (next != null) {
                        keep(job, next);
                    }
                    return next != null;
                }));
    }

    private long counted() {
        return operator.running().stream()
                .map(ReplicaGroup::books)
                .mapToLong(books -> books.reserved(books.estate().resourceIndex(CoreHours.budgetName(TENANT))))
                .sum();
    }

    private long today() {
        return BillingPeriod.DAY.at(operator.running().get(0).books().earliestDateMs());
    }

    private void setTenants(List<TenantLimit> tenants) {
        operator.amend(topology -> topology.withTenants(tenants));
        new EveryQueryEnds(world, calls).await();
    }
}
