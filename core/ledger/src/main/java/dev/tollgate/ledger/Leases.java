package dev.tollgate.ledger;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Lease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The live reservations, their deadlines, and the clock that they are counted on. */
final class Leases {
    /** One live reservation. */
    static final class Held {
        final String id;
        final Claims claims;
        final long lengthMs;

        @Nullable
        Long runLimitMs;

        /** Null unless it is under a budget of core-hours. Its tab stores it. */
        private Tab.@Nullable Cover cover;

        /** A member of a group has no deadline of its own, and is in no ring. */
        private @Nullable LeaseGroup group;

        private long ownDeadlineMs;
        /** Its part of the sum. */
        private long digest;

        private boolean touched;
        boolean removed;

        long pinnedMs;
        boolean onShare;
        Snapshot.@Nullable Resumption resumption;

        @Nullable
        Claims someShares;

        @Nullable
        Transfer transfer;

        @Nullable
        Run run;
        /** Leases with one deadline form a ring, in the order of their scheduling. */
        private Held earlier = this;

        private Held later = this;

        // The rest is for HeldDecisions alone.
        @Nullable
        Decided decided;

        byte @Nullable [] packed;

        @Nullable
        String submitter;

        long ownTransferMs;
        long keptAtMs;

        private Held(String id, Claims claims, long lengthMs, @Nullable Long runLimitMs) {
            this.id = id;
            this.claims = claims;
            this.lengthMs = lengthMs;
            this.runLimitMs = runLimitMs;
        }

        long deadlineMs() {
            return group == null ? ownDeadlineMs : group.deadlineMs;
        }

        /** No promise goes past it. */
        RunTime limit() {
            RunTime paid = cover == null ? RunTime.NEVER : cover.until();
            return runLimitMs == null ? paid : paid.min(new RunTime(runLimitMs));
        }

        boolean isLimited() {
            return runLimitMs != null || cover != null;
        }

        boolean mayRunUntil(RunTime until) {
            return !isLimited() || !until.isAfter(limit());
        }

        /** As it is kept for a holder that will be promised nothing more. */
        Snapshot.HeldLease asPromised() {
            return cover == null ? stored() : stored().endingBy(cover.promisedUntilMs());
        }

        /** A member's leaves the deadline out, which moves though nobody touches the lease. */
        private long freshDigest() {
            return group == null
                    ? Digests.ofLease(stored())
                    : Digests.of(Digests.ofLease(stored().until(0)), group.name.hashCode());
        }

        Snapshot.HeldLease stored() {
            return new Snapshot.HeldLease(
                    id,
                    claims,
                    lengthMs,
                    deadlineMs(),
                    pinnedMs,
                    onShare,
                    resumption,
                    someShares,
                    transfer,
                    run,
                    runLimitMs);
        }
    }

    private final Map<String, Held> byId = new HashMap<>();
    /** The first of each ring. The order within it counts too, so that every replica expires the same leases first. */
    private final TreeMap<Long, Held> byDeadline = new TreeMap<>();

    private final LeaseGroups groups = new LeaseGroups(this);

    /** Those that were handed out in this batch. No other can have changed. */
    private List<Held> touched = new ArrayList<>();

    private long clockMs;
    private long runTimeAheadMs;
    private long sumOfDigests;

    Leases(Snapshot snapshot) {
        clockMs = snapshot.clockMs();
        runTimeAheadMs = requireNonNullElse(snapshot.queries().runTimeAheadMs(), 0L);
        for (Snapshot.HeldLease stored : snapshot.leases()) {
            Held held = new Held(stored.id(), stored.claims(), stored.lengthMs(), stored.runLimitMs());
            held.pinnedMs = stored.pinnedMs();
            held.onShare = stored.onShare();
            held.resumption = stored.resumption();
            held.someShares = stored.someShares();
            held.transfer = stored.transfer();
            held.run = stored.run();
            byId.put(held.id, held);
            schedule(held, stored.deadlineMs());
            setDigest(held, Digests.ofLease(stored));
        }
        if (snapshot.queries().groups() != null) {
            snapshot.queries().groups().forEach(groups::restore);
            endBatch();
        }
    }

    void endBatch() {
        for (Held held : touched) {
            setDigest(held, held.removed ? 0 : held.freshDigest());
            held.touched = false;
            if (held.removed || held.packed != null) {
                held.decided = null;
            }
        }
        touched = new ArrayList<>();
    }

    private void touch(Held held) {
        if (!held.touched) {
            held.touched = true;
            touched.add(held);
        }
    }

    /** As of the last batch's end. */
    long digest() {
        return Digests.of(clockMs, sumOfDigests + groups.digest() + Digests.ofAmount(0, runTimeAheadMs));
    }

    private void setDigest(Held held, long digest) {
        sumOfDigests += digest - held.digest;
        held.digest = digest;
    }

    long clockMs() {
        return clockMs;
    }

    RunTime runTime() {
        return runTimeAt(clockMs);
    }

    /** The run time at that lease time, if no tick is slow until then. */
    RunTime runTimeAt(long leaseTimeMs) {
        return new RunTime(leaseTimeMs + runTimeAheadMs);
    }

    /** The other way round. */
    long leaseTimeAt(RunTime time) {
        return time.ms() - runTimeAheadMs;
    }

    /** Null for nothing. */
    @Nullable
    Long storedRunTimeAheadMs() {
        return runTimeAheadMs == 0 ? null : runTimeAheadMs;
    }

    int size() {
        return byId.size();
    }

    @Nullable
    Held find(String id) {
        Held held = byId.get(id);
        if (held != null) {
            touch(held);
        }
        return held;
    }

    /** For a lease that is granted now. A replacement keeps the old query's, or replacing would be a way to run for ever. */
    @Nullable
    Long runLimitMs(@Nullable Double maxRunS, @Nullable Held replaced) {
        Long inherited = replaced == null ? null : replaced.runLimitMs;
        if (maxRunS == null) {
            return inherited;
        }
        long own = runTime().ms() + (long) (maxRunS * 1000);
        return inherited == null ? own : Math.min(own, inherited);
    }

    Held grant(String id, Claims claims, double leaseS, @Nullable Long runLimitMs) {
        Held held = new Held(id, claims, (long) (leaseS * 1000), runLimitMs);
        byId.put(id, held);
        touch(held);
        schedule(held, fullDeadline(held, clockMs + 1));
        return held;
    }

    void renew(Held held) {
        unschedule(held);
        schedule(held, fullDeadline(held, held.ownDeadlineMs));
    }

    /** It limits the holder's promises, but not the deadline. So a lease that nobody renews lasts for as long as it is paid. */
    void cover(Held held, Tab.Cover cover) {
        if (held.group == null) {
            held.cover = cover;
        } else {
            held.group.reorder(held, () -> held.cover = cover);
        }
    }

    /** False if it was to end by then anyway. */
    boolean letRunOut(Held held) {
        if (held.group != null) { // A group orders its members by their limits.
            unschedule(held);
            schedule(held, held.ownDeadlineMs);
        }
        long limitMs = runTimeAt(deadlineFor(held.lengthMs)).min(held.limit()).ms();
        boolean sooner = held.runLimitMs == null || limitMs < held.runLimitMs;
        held.runLimitMs = limitMs;
        if (held.cover != null && held.cover.promisedUntilMs() < held.ownDeadlineMs) {
            unschedule(held);
            schedule(held, held.cover.promisedUntilMs());
            held.pinnedMs = Math.min(held.pinnedMs, held.ownDeadlineMs);
        }
        return sooner;
    }

    LeaseGroups groups() {
        return groups;
    }

    void join(Held held, LeaseGroup group) {
        unschedule(held);
        held.ownDeadlineMs = 0;
        held.group = group;
        group.add(held);
    }

    /** It keeps the deadline that it had as a member. */
    void leave(Held member) {
        detach(member, requireNonNull(member.group));
        schedule(member, member.ownDeadlineMs);
        touch(member);
    }

    private static void detach(Held member, LeaseGroup group) {
        group.remove(member);
        member.group = null;
        member.ownDeadlineMs = group.deadlineMs;
    }

    void pin(Held held, long untilMs) {
        held.pinnedMs = Math.max(held.pinnedMs, Math.min(untilMs, held.deadlineMs()));
    }

    void remove(Held held) {
        byId.remove(held.id);
        held.removed = true;
        unschedule(held);
    }

    void tick(long elapsedMs, boolean countsRunTime) {
        if (countsRunTime) {
            runTimeAheadMs += Math.max(0, Math.min(RunTime.MAX_TICK_MS, elapsedMs) - Ledger.MAX_TICK_MS);
        }
        clockMs += Math.max(0, Math.min(Ledger.MAX_TICK_MS, elapsedMs));
    }

    boolean overdue(Held held) {
        return held.deadlineMs() <= clockMs;
    }

    @Nullable
    Held firstOverdue() {
        do {
            Map.Entry<Long, Held> first = byDeadline.firstEntry();
            if (first != null && first.getKey() <= clockMs) {
                return find(first.getValue().id);
            }
        } while (groups.dissolveFirstOverdue());
        return null;
    }

    /** The next tick may count time from before the holder asked, so one tick is never promised. */
    double remainingS(long deadlineMs) {
        return (long) (Math.max(0, deadlineMs - clockMs - Ledger.MAX_TICK_MS) * (1 - Ledger.HOLDER_CLOCK_ERROR))
                / 1000.0;
    }

    Lease view(Held held) {
        Snapshot.Resumption last = held.resumption;
        Lease.Resumed resumed = last == null
                ? null
                : new Lease.Resumed(last.holder(), Math.max(0, last.aloneAtMs() - clockMs) / 1000.0);
        Transfer.Line line = held.transfer == null ? null : held.transfer.line();
        Double claimedUsd =
                held.transfer == null || held.transfer.claims() == null ? null : held.transfer.claimedMicroUsd() / 1e6;
        return new Lease(
                Lease.State.HELD,
                remainingS(
                        held.isLimited() ? Math.min(held.deadlineMs(), leaseTimeAt(held.limit())) : held.deadlineMs()),
                List.of(),
                resumed,
                line == null ? null : line.view(),
                claimedUsd);
    }

    List<Snapshot.HeldLease> stored() {
        return inOrder().map(Held::stored).toList();
    }

    /** In the order of {@link Snapshot#leases}. */
    List<Held> all() {
        List<Held> all = inOrder().toList();
        all.forEach(this::touch);
        return all;
    }

    private Stream<Held> inOrder() {
        Stream<Held> scheduled = byDeadline.values().stream()
                .flatMap(first -> Stream.concat(
                        Stream.of(first), Stream.iterate(first.later, held -> held != first, held -> held.later)));
        return Stream.concat(scheduled, groups.members());
    }

    /** Of a lease of that length that is granted or renewed now. */
    long deadlineFor(long lengthMs) {
        return clockMs + lengthMs + Ledger.MAX_TICK_MS;
    }

    /** Slow ticks bring a limit nearer in lease time, but what was promised before them stands. */
    private long fullDeadline(Held held, long promisedMs) {
        long deadlineMs = deadlineFor(held.lengthMs);
        if (held.runLimitMs == null) {
            return deadlineMs;
        }
        long limitMs = leaseTimeAt(new RunTime(held.runLimitMs));
        return Math.min(deadlineMs, Math.max(limitMs, promisedMs));
    }

    private void schedule(Held held, long deadlineMs) {
        held.ownDeadlineMs = deadlineMs;
        Held first = byDeadline.putIfAbsent(deadlineMs, held);
        if (first != null) {
            held.earlier = first.earlier;
            held.later = first;
            first.earlier.later = held;
            first.earlier = held;
        }
    }

    private void unschedule(Held held) {
        LeaseGroup group = held.group;
        if (group != null) {
            detach(held, group);
            groups.lost(group, held.id);
            return;
        }
        if (held.later == held) {
            byDeadline.remove(held.ownDeadlineMs);
        } else {
            byDeadline.replace(held.ownDeadlineMs, held, held.later);
        }
        held.earlier.later = held.later;
        held.later.earlier = held.earlier;
        held.earlier = held;
        held.later = held;
    }
}
