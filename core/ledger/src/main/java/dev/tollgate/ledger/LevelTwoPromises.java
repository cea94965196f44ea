package dev.tollgate.ledger;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Holder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rule that {@link Capability#SUPERSEDED_PROMISES} retired. It is kept, faults and all, because old logs must replay
 * with their old meaning, and replicas of two releases apply one log during an upgrade.
 *
 * <p>It takes a request about a replacement for proof that the old query's holder has heard, except while that request may
 * be a poll or another holder's. And it takes a query with no holder's label for one that nobody runs.
 */
final class LevelTwoPromises {
    private final History history;
    private final Accounts accounts;
    private final Leases leases;
    private final ReplacedLeases replaced;

    LevelTwoPromises(History history, Accounts accounts, Leases leases, ReplacedLeases replaced) {
        this.history = history;
        this.accounts = accounts;
        this.leases = leases;
        this.replaced = replaced;
    }

    boolean isInForce() {
        return !accounts.estate().has(Capability.SUPERSEDED_PROMISES);
    }

    void admitted(Entry.Admit admit) {
        if (Boolean.TRUE.equals(admit.mayBePolled()) && isInForce()) {
            String id = admit.query().id();
            replaced.predecessorsOf(id).forEach(old -> replaced.raiseResumedUntil(id, old.deadlineMs()));
        }
    }

    void renewedOrCompleted(String id) {
        if (isInForce() && replaced.resumedUntilMs(id) <= leases.clockMs()) {
            replaced.predecessorsOf(id).forEach(old -> replaced.givenUp(old.id()));
        }
    }

    void resume(String id, Leases.@Nullable Held held, String holder) {
        long promisedMs = Stream.concat(
                        held == null ? Stream.empty() : Stream.of(held.stored()), replaced.predecessorsOf(id).stream())
                .filter(this::hadHolder)
                .mapToLong(HeldLease::deadlineMs)
                .reduce(leases.clockMs(), Math::max);
        if (held != null
                && (held.resumption == null || !held.resumption.holder().equals(holder))) {
            held.resumption = new Snapshot.Resumption(holder, promisedMs, null);
        }
        replaced.raiseResumedUntil(
                id, held == null ? promisedMs : requireNonNull(held.resumption).aloneAtMs());
    }

    private boolean hadHolder(HeldLease lease) {
        return lease.resumption() != null
                || Holder.isNamed(
                        requireNonNull(requireNonNull(history.find(lease.id())).query()));
    }
}
