package dev.tollgate.spare;

import dev.tollgate.model.Tenant;
import dev.tollgate.model.TenantTree;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The {@link RigidJob}s that have some of one site or link, and the choice of those to stop when they no longer fit. */
public final class RigidJobs<Q> {
    /** What nobody has reserved. */
    private final LongSupplier room;

    private final Supplier<Map<String, Long>> idleGuarantees;
    private final Supplier<TenantTree> tree;
    /** The one that has run longest is first. */
    private final Map<RigidJob<Q>, Long> needs = new LinkedHashMap<>();

    private LongSupplier roomToKeep;
    private long granted;
    private long running;

    RigidJobs(LongSupplier room, Supplier<Map<String, Long>> idleGuarantees, Supplier<TenantTree> tree) {
        this.tree = tree;
        this.idleGuarantees = idleGuarantees;
        this.room = room;
        roomToKeep = room;
    }

    /** What is granted is kept while it fits in this, which leaves out the reservations that may never be made. */
    public void keepWithin(LongSupplier lenient) {
        roomToKeep = lenient;
    }

    /** What is granted or runs, if that does not fit beside all that may be reserved. Otherwise 0. */
    public long inDoubt() {
        return granted > room.getAsLong() ? granted : 0;
    }

    /** Stops jobs until the rest fit, and returns them. Those within their own tenant's guarantee go last. Apart from that, a job is never stopped to save a less valuable one. */
    public List<RigidJob<Q>> stopExcess() {
        if (mayKeep(granted)) {
            return List.of();
        }
        long left = Math.max(room.getAsLong(), roomToKeep.getAsLong());
        List<RigidJob<Q>> stopped = new ArrayList<>();
        for (List<RigidJob<Q>> equals : inOrderOfKeeping()) {
            List<RigidJob<Q>> victims = victims(equals, left);
            left -= sum(equals) - sum(victims);
            stopped.addAll(victims);
        }
        stopped.forEach(RigidJob::preempt);
        return stopped;
    }

    private List<List<RigidJob<Q>>> inOrderOfKeeping() {
        Map<String, Long> idle = new HashMap<>(idleGuarantees.get());
        Map<Double, List<RigidJob<Q>>> guaranteed = new TreeMap<>(Comparator.reverseOrder());
        Map<Double, List<RigidJob<Q>>> others = new TreeMap<>(Comparator.reverseOrder());
        List<RigidJob<Q>> jobs = new ArrayList<>(needs.keySet());
        jobs.sort(Comparator.comparingDouble(job -> -job.value()));
        for (RigidJob<Q> job : jobs) {
            (takesGuarantee(job, idle) ? guaranteed : others)
                    .computeIfAbsent(job.value(), value -> new ArrayList<>())
                    .add(job);
        }
        List<List<RigidJob<Q>>> order = new ArrayList<>(guaranteed.values());
        order.addAll(others.values());
        return order;
    }

    /** Takes all that the job needs from the idle guarantees of its tenant and that one's ancestors, or takes nothing. */
    private boolean takesGuarantee(RigidJob<Q> job, Map<String, Long> idle) {
        Map<String, Long> after = new HashMap<>();
        long lacking = need(job);
        for (Tenant level = tree.get().of(job.tenant()); level != null; level = level.parent()) {
            long there = idle.getOrDefault(level.name(), 0L);
            after.put(level.name(), Math.max(0, there - lacking));
            lacking = Math.max(0, lacking - there);
        }
        if (lacking == 0) {
            idle.putAll(after);
        }
        return lacking == 0;
    }

    long running() {
        return running;
    }

    boolean canGrant(long need) {
        return granted + need <= room.getAsLong();
    }

    boolean canRun(long need) {
        return mayKeep(running + need);
    }

    /** Withdraws the grants that a running job has overtaken, so that they cannot stop it. */
    void withdrawGrants() {
        if (!mayKeep(granted)) {
            needs.keySet().stream().filter(job -> !job.isRunning()).toList().forEach(RigidJob::stop);
        }
    }

    void add(RigidJob<Q> job, long need) {
        needs.put(job, need);
        count(job, need);
    }

    void remove(RigidJob<Q> job) {
        Long need = needs.remove(job);
        count(job, need == null ? 0 : -need);
    }

    /**
     * The best choice is a knapsack problem. This takes the smaller of two good ones: what is left over when the largest
     * are kept first, or the smallest job that is enough by itself. Of two like jobs, the younger goes.
     */
    private List<RigidJob<Q>> victims(List<RigidJob<Q>> jobs, long available) {
        long excess = sum(jobs) - available;
        jobs.sort(Comparator.comparingLong(this::need).reversed());
        List<RigidJob<Q>> leftOver = new ArrayList<>();
        List<RigidJob<Q>> single = jobs;
        long left = available;
        for (RigidJob<Q> job : jobs) {
            single = need(job) >= excess ? List.of(job) : single;
            if (need(job) <= left) {
                left -= need(job);
            } else {
                leftOver.add(job);
            }
        }
        return sum(single) <= sum(leftOver) ? single : leftOver;
    }

    private boolean mayKeep(long amount) {
        return amount <= room.getAsLong() || amount <= roomToKeep.getAsLong();
    }

    private void count(RigidJob<Q> job, long amount) {
        granted += amount;
        running += job.isRunning() ? amount : 0;
    }

    private long sum(List<RigidJob<Q>> jobs) {
        return jobs.stream().mapToLong(this::need).sum();
    }

    private long need(RigidJob<Q> job) {
        return needs.getOrDefault(job, 0L);
    }
}
