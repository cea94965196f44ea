package dev.tollgate.ledger;

import dev.tollgate.ledger.Snapshot.HeldLease;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The replaced leases of one line, oldest first, and the most that any of them claims. Every replica works that out again
 * whenever one of them goes. So they stand in groups, and only one group's members are read.
 */
final class Predecessors {
    private static final int GROUP_SIZE = 64;

    private static final class Group {
        final List<HeldLease> members = new ArrayList<>(1);
        Claims most = Claims.NONE;
        Claims mostOnShares = Claims.NONE;
        long lastDeadlineMs;

        void recount() {
            most = largest(members, HeldLease::claims);
            mostOnShares = largest(members, HeldLease::onShares);
            lastDeadlineMs =
                    members.stream().mapToLong(HeldLease::deadlineMs).max().orElse(0);
        }
    }

    /** No two neighbours would fit in one. */
    private final List<Group> groups = new ArrayList<>(1);

    boolean isEmpty() {
        return groups.isEmpty();
    }

    Stream<HeldLease> stream() {
        return groups.stream().flatMap(group -> group.members.stream());
    }

    Claims most() {
        return largest(groups, group -> group.most);
    }

    Claims mostOnShares() {
        return largest(groups, group -> group.mostOnShares);
    }

    long lastDeadlineMs() {
        return groups.stream().mapToLong(group -> group.lastDeadlineMs).max().orElse(0);
    }

    void add(HeldLease lease) {
        if (groups.isEmpty() || groups.get(groups.size() - 1).members.size() == GROUP_SIZE) {
            groups.add(new Group());
        }
        Group last = groups.get(groups.size() - 1);
        last.members.add(lease);
        last.most = last.most.max(lease.claims());
        last.mostOnShares = last.mostOnShares.max(lease.onShares());
        last.lastDeadlineMs = Math.max(last.lastDeadlineMs, lease.deadlineMs());
    }

    /** Puts it in the place of the one with its ID and its claims. */
    void update(HeldLease lease) {
        groups.forEach(group -> group.members.replaceAll(each -> each.id().equals(lease.id()) ? lease : each));
    }

    @SuppressWarnings(
            "ReferenceEquality") // It reads no member, which in a long line would cost more than all the rest.
    void remove(HeldLease lease) {
        for (int place = 0; place < groups.size(); place++) {
            Group group = groups.get(place);
            if (group.members.removeIf(member -> member == lease)) {
                group.recount();
                joinIfSmall(place);
                joinIfSmall(place - 1);
                groups.removeIf(each -> each.members.isEmpty());
                return;
            }
        }
    }

    private void joinIfSmall(int place) {
        if (place >= 0
                && place + 1 < groups.size()
                && groups.get(place).members.size()
                                + groups.get(place + 1).members.size()
                        <= GROUP_SIZE) {
            groups.get(place).members.addAll(groups.remove(place + 1).members);
            groups.get(place).recount();
        }
    }

    private static <T> Claims largest(List<T> all, Function<T, Claims> claims) {
        return all.stream().map(claims).reduce(Claims.NONE, Claims::max);
    }
}
