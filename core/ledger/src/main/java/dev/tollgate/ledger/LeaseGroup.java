package dev.tollgate.ledger;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Leases of one length that share one deadline. Each ID that its holder has added and not dropped is a member, or is gone. */
final class LeaseGroup {
    private static final Comparator<Leases.Held> BY_RUN_LIMIT =
            Comparator.comparing(Leases.Held::limit).thenComparing(held -> held.id);

    final String name;
    final Map<String, Leases.Held> members = new LinkedHashMap<>();

    /** The members that have a {@code max_run_s}, or a budget of core-hours. */
    private final NavigableSet<Leases.Held> limited = new TreeSet<>(BY_RUN_LIMIT);

    private final Set<String> gone = new LinkedHashSet<>();
    private long digestOfGone;

    long round;

    /** The digest of what that round added and dropped, which tells a repeat from another request with its number. */
    long changes;

    /** That of the first lease that joined, or 0. */
    long lengthMs;

    long deadlineMs;

    /** Its part of the sum. */
    long countedDigest;

    LeaseGroup(String name) {
        this.name = name;
    }

    void add(Leases.Held held) {
        members.put(held.id, held);
        if (held.isLimited()) {
            limited.add(held);
        }
    }

    void remove(Leases.Held held) {
        members.remove(held.id);
        if (held.isLimited()) {
            limited.remove(held);
        }
    }

    /** For a change to a member's limit. */
    void reorder(Leases.Held held, Runnable change) {
        limited.remove(held);
        change.run();
        limited.add(held);
    }

    /** A member that may not run until then, if there is one. */
    Leases.@Nullable Held firstLimitedBefore(RunTime until) {
        return limited.isEmpty() || limited.first().mayRunUntil(until) ? null : limited.first();
    }

    void setGone(String id, boolean isGone) {
        if (isGone ? gone.add(id) : gone.remove(id)) {
            digestOfGone += (isGone ? 1 : -1) * Digests.of(id.hashCode());
        }
    }

    List<String> gone() {
        return List.copyOf(gone);
    }

    int goneCount() {
        return gone.size();
    }

    /** Each member's own digest names its group. */
    long digest() {
        return Digests.of(name.hashCode(), round, changes, lengthMs, deadlineMs, digestOfGone);
    }

    Snapshot.StoredGroup stored() {
        return new Snapshot.StoredGroup(
                name, round, changes, lengthMs, deadlineMs, List.copyOf(members.keySet()), gone());
    }
}
