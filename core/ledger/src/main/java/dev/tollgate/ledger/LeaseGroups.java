package dev.tollgate.ledger;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.GroupRound;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Renews many leases by moving one deadline, so a round costs only as much as has changed since the last. The model is
 * testing/spin/groups.
 *
 * <pre>
 *              add               an ending, a resume, a renewal by itself, a limit, or another group's add
 *   outside --------> member ---------------------------------------------------------------------> gone
 *      ^                 | drop                                                                       | drop
 *      +-----------------+----------------------------------------------------------------------------+
 * </pre>
 *
 * An ID that cannot join is gone at once. Every answer names all that are gone, so a lost answer hides nothing. A lease that
 * leaves takes the group's deadline with it. So a group may be dissolved at any time: its holder then starts another.
 */
final class LeaseGroups {
    private static final Comparator<LeaseGroup> BY_DEADLINE =
            Comparator.<LeaseGroup>comparingLong(group -> group.deadlineMs).thenComparing(group -> group.name);

    private final Leases leases;
    private final Map<String, LeaseGroup> byName = new HashMap<>();
    private final NavigableSet<LeaseGroup> byDeadline = new TreeSet<>(BY_DEADLINE);
    private long sumOfDigests;

    LeaseGroups(Leases leases) {
        this.leases = leases;
    }

    void restore(Snapshot.StoredGroup stored) {
        LeaseGroup group = new LeaseGroup(stored.name());
        group.round = stored.round();
        group.changes = stored.changes();
        group.lengthMs = stored.lengthMs();
        group.deadlineMs = stored.deadlineMs();
        stored.members().forEach(id -> leases.join(requireNonNull(leases.find(id)), group));
        stored.gone().forEach(id -> group.setGone(id, true));
        keep(group);
    }

    /**
     * Null, with nothing renewed, unless the round is the group's next one or a repeat of its last.
     *
     * @param live finds a lease that has not run out
     * @param joined is told of each lease that becomes a member
     */
    @Nullable
    LeaseGroup renew(
            String name, GroupRound round, Function<String, Leases.@Nullable Held> live, Consumer<Leases.Held> joined) {
        LeaseGroup known = byName.get(name);
        if (known != null && known.deadlineMs <= leases.clockMs()) {
            dissolve(known);
            known = null;
        }
        LeaseGroup group = known == null ? new LeaseGroup(name) : known;
        long changes = Digests.of(digestOf(round.add()), digestOf(round.drop()));
        boolean isNext = round.round() == group.round + 1;
        if (!isNext && (round.round() != group.round || changes != group.changes)) {
            return null;
        }
        forget(group);
        if (isNext) {
            group.round++;
            group.changes = changes;
            round.drop().forEach(id -> drop(group, id));
        }
        RunTime promisedUntil = leases.runTimeAt(leases.deadlineFor(group.lengthMs));
        // Whatever leaves must do so before the deadline moves.
        for (Leases.Held held; (held = group.firstLimitedBefore(promisedUntil)) != null; ) {
            leases.leave(held);
            group.setGone(held.id, true);
        }
        if (isNext) {
            round.add().forEach(id -> add(group, id, live, joined));
        }
        group.deadlineMs = leases.deadlineFor(group.lengthMs);
        keep(group);
        return group;
    }

    /** A holder that never drops what is gone must not fill the memory. Starting anew costs it no more than those changes did. */
    void dissolveIfMostlyGone(LeaseGroup group) {
        if (group.goneCount() >= group.members.size()) {
            dissolve(group);
        }
    }

    /** Returns false if none is overdue. */
    boolean dissolveFirstOverdue() {
        if (byDeadline.isEmpty() || byDeadline.first().deadlineMs > leases.clockMs()) {
            return false;
        }
        dissolve(byDeadline.first());
        return true;
    }

    /** The lease has left, though its holder has not dropped it. */
    void lost(LeaseGroup group, String id) {
        group.setGone(id, true);
        if (group.members.isEmpty()) {
            forget(group);
        } else {
            count(group, group.digest());
        }
    }

    /** It is 0 if there are none. */
    long digest() {
        return sumOfDigests;
    }

    List<String> names() {
        return byDeadline.stream().map(group -> group.name).toList();
    }

    Stream<Leases.Held> members() {
        return byDeadline.stream().flatMap(group -> group.members.values().stream());
    }

    /** Null if there are none. */
    @Nullable
    List<Snapshot.StoredGroup> stored() {
        return byDeadline.isEmpty()
                ? null
                : byDeadline.stream().map(LeaseGroup::stored).toList();
    }

    private void add(
            LeaseGroup group, String id, Function<String, Leases.@Nullable Held> live, Consumer<Leases.Held> joined) {
        if (group.members.containsKey(id)) {
            return;
        }
        Leases.Held held = live.apply(id);
        if (held != null && mayJoin(group, held)) {
            group.lengthMs = held.lengthMs;
            joined.accept(held);
            leases.join(held, group);
        }
        group.setGone(id, !group.members.containsKey(id));
    }

    /** What a resumed lease promises depends on who asks, which a round does not say. */
    private boolean mayJoin(LeaseGroup group, Leases.Held held) {
        return held.resumption == null
                && held.lengthMs <= GroupRound.LONGEST_LEASE_S * 1000L
                && (group.lengthMs == 0 || group.lengthMs == held.lengthMs)
                && held.mayRunUntil(leases.runTimeAt(leases.deadlineFor(held.lengthMs)))
                && group.members.size() < GroupRound.MAX_MEMBERS;
    }

    private void drop(LeaseGroup group, String id) {
        Leases.Held held = group.members.get(id);
        if (held != null) {
            leases.leave(held);
        } else {
            group.setGone(id, false);
        }
    }

    private void dissolve(LeaseGroup group) {
        forget(group);
        List.copyOf(group.members.values()).forEach(leases::leave);
    }

    private void keep(LeaseGroup group) {
        byName.put(group.name, group);
        byDeadline.add(group);
        count(group, group.digest());
    }

    private void forget(LeaseGroup group) {
        byName.remove(group.name);
        byDeadline.remove(group);
        count(group, 0);
    }

    private void count(LeaseGroup group, long digest) {
        sumOfDigests += digest - group.countedDigest;
        group.countedDigest = digest;
    }

    /** IDs that differ in two characters often have one {@code hashCode}, so it goes by every character. */
    private static long digestOf(List<String> ids) {
        long digest = 0;
        for (String id : ids) {
            for (int at = 0; at < id.length(); at++) {
                digest = (digest ^ id.charAt(at)) * 0x100000001b3L;
            }
            digest = Digests.of(digest);
        }
        return digest;
    }
}
