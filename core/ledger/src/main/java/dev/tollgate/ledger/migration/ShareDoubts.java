package dev.tollgate.ledger.migration;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.Snapshot.ReplacedLease;
import dev.tollgate.model.Estate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToLongFunction;

/**
 * Up to release 0.4.0, a running ledger could count a replaced lease on a standing share on top of its successor, and its
 * checkpoint did not say so. This bounds how far that ledger's count can be from the replica's. A lease that fits a share, or
 * misses it, by less than the bound is in doubt, and widens the bound by its own size.
 */
final class ShareDoubts {
    /** Claims by ID, and their sum. */
    private static final class Tally {
        final Map<String, Claims> byId = new HashMap<>();
        private final Map<Integer, Long> sums = new HashMap<>();

        void add(String id, Claims claims) {
            if (claims.size() > 0 && byId.putIfAbsent(id, claims) == null) {
                count(claims, 1);
            }
        }

        void remove(String id) {
            count(requireNonNullElse(byId.remove(id), Claims.NONE), -1);
        }

        private void count(Claims claims, int sign) {
            for (int resource : claims.resources()) {
                sums.merge(resource, sign * claims.amountOf(resource), Long::sum);
            }
        }

        long sumOf(int resource) {
            return sums.getOrDefault(resource, 0L);
        }
    }

    private final Tally perhapsCountedTwice = new Tally();
    private final Tally inDoubt = new Tally();

    ShareDoubts(Snapshot stored) {
        Estate estate = new Estate(stored.charter());
        Map<String, Claims> resting = new HashMap<>();
        stored.leases().forEach(lease -> resting.put(lease.id(), lease.onShares()));
        for (ReplacedLease old : stored.replaced()) {
            Claims successors =
                    requireNonNullElse(old.staleShares(), resting.getOrDefault(old.successor(), Claims.NONE));
            Claims shared = old.lease().onShares().map((index, amount) -> {
                boolean hasShare = estate.resource(index).isTenantQuota()
                        && estate.resource(index).owner() != stored.cell();
                return hasShare ? Math.min(amount, successors.amountOf(index)) : 0;
            });
            perhapsCountedTwice.add(old.lease().id(), shared);
        }
    }

    boolean isEmpty() {
        return perhapsCountedTwice.byId.isEmpty() && inDoubt.byId.isEmpty();
    }

    /** Whether the old ledger may have rested that lease on other shares than this one has. */
    boolean covers(String id) {
        return inDoubt.byId.containsKey(id);
    }

    void tries(HeldLease lease, Claims quotas, IntToLongFunction left) {
        if (Arrays.stream(quotas.resources())
                .anyMatch(quota -> isWithinBound(quota, left.applyAsLong(quota) - quotas.amountOf(quota)))) {
            inDoubt.add(lease.id(), lease.claims());
        }
    }

    private boolean isWithinBound(int quota, long leftAfterwards) {
        long eitherWay = inDoubt.sumOf(quota);
        return leftAfterwards >= -eitherWay && leftAfterwards < eitherWay + perhapsCountedTwice.sumOf(quota);
    }

    /** A shrink rests on whichever shares the lease that it replaces did. */
    void inherit(String id, String replaced) {
        inDoubt.add(id, inDoubt.byId.getOrDefault(replaced, Claims.NONE));
    }

    /** Neither ledger counts it any more. */
    void forget(String id) {
        perhapsCountedTwice.remove(id);
        inDoubt.remove(id);
    }
}
