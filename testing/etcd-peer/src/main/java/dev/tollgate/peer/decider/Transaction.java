package dev.tollgate.peer.decider;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tollgate.ledger.Claims;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.peer.store.Bundle;
import dev.tollgate.peer.store.Counter;
import dev.tollgate.peer.store.IdState;
import dev.tollgate.peer.store.Ops;
import dev.tollgate.peer.store.Turn;
import io.etcd.jetcd.api.TxnRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Many operations as one compare-and-swap. It changes the caches at once, so that the next can build on it. */
final class Transaction {
    private static final long UNCLAIMED = Long.MIN_VALUE;

    private static final class Change {
        final @Nullable Known before;

        @Nullable
        Known after;

        Change(@Nullable Known before) {
            this.before = before;
            after = before;
        }

        long comparedVersion() {
            return before == null ? 0 : before.version();
        }
    }

    final Turn previous;
    final Turn turn;
    final long wallMs = System.currentTimeMillis();
    final List<Operation> operations = new ArrayList<>();

    private final Instant time = Instant.ofEpochMilli(wallMs);
    private final Estate estate;
    private final DeciderUsage usage;
    private final Cache cache;
    private final long[] ownBefore;
    private final long[] peak;
    private final Map<String, Change> changes = new HashMap<>();
    private final List<Event> events = new ArrayList<>();
    private final List<Runnable> replies = new ArrayList<>();
    private final List<Counter> ceilings = new ArrayList<>();
    private final List<Counter> counters = new ArrayList<>();

    Transaction(Estate estate, DeciderUsage usage, Cache cache, Turn previous, Turn turn) {
        this.estate = estate;
        this.usage = usage;
        this.cache = cache;
        this.previous = previous;
        this.turn = turn;
        ownBefore = usage.own.clone();
        peak = new long[ownBefore.length];
        Arrays.fill(peak, UNCLAIMED);
    }

    static Claims claimsOf(Estate estate, Query query, Decision.Admission admission) {
        return requireNonNull(Claims.of(estate, query, admission.placement()));
    }

    void stage(Operation operation) {
        Runnable reply = operation.stage(this);
        if (reply != null) {
            operations.add(operation);
            replies.add(reply);
        }
    }

    /** The transaction fails unless etcd agrees. An overdue lease expires on sight. */
    @Nullable
    Known read(String id) {
        Known known = changeOf(id).after;
        return known != null && known.state().held() && known.state().deadlineMs() <= wallMs
                ? end(known, Lease.State.EXPIRED, null)
                : known;
    }

    /** The ID must be new, and the claims must fit. */
    Known admit(Query query, Decision.Admission admission, Claims claims) {
        DeciderUsage.add(usage.own, claims, 1);
        for (int resource : claims.resources()) {
            peak[resource] = Math.max(peak[resource], usage.own[resource]);
        }
        events.add(new Event.Admit(0, time, query.id(), query, admission));
        return write(query, admission, new IdState(turn.decider(), turn.number(), Lease.State.HELD, deadline(query)));
    }

    Known reject(@Nullable Query query, Decision.Rejection rejection) {
        events.add(new Event.Reject(0, time, rejection.id(), query, rejection));
        return write(query, rejection, new IdState(turn.decider(), turn.number(), null, 0));
    }

    Known renew(Known held) {
        Query query = requireNonNull(held.query());
        return write(query, held.decision(), held.state().with(Lease.State.HELD, deadline(query)));
    }

    Known end(Known held, Lease.State cause, @Nullable Actual actual) {
        Query query = requireNonNull(held.query());
        DeciderUsage.add(usage.own, claimsOf(estate, query, (Decision.Admission) held.decision()), -1);
        events.add(new Event.Release(0, time, query.id(), cause, actual));
        return write(query, held.decision(), held.state().with(cause, 0));
    }

    /** After this, {@link #request} may be called from another thread. */
    void seal() {
        for (int resource = 0; resource < peak.length; resource++) {
            if (peak[resource] != UNCLAIMED) {
                ceilings.addAll(usage.ceilings(resource, peak[resource]));
            }
            if (usage.own[resource] != ownBefore[resource]) {
                counters.add(new Counter(turn.decider(), resource, usage.own[resource]));
            }
        }
    }

    /** If it fails, the answer is the decider's turn and then all counters. */
    TxnRequest request() {
        TxnRequest.Builder request =
                TxnRequest.newBuilder().addCompare(previous.stands()).addSuccess(turn.put());
        ceilings.forEach(ceiling -> request.addCompare(ceiling.notExceeded()));
        counters.forEach(counter -> request.addSuccess(counter.put()));
        changes.forEach((id, change) -> {
            ByteString key = IdState.key(id);
            request.addCompare(Ops.hasVersion(key, change.comparedVersion()));
            if (change.after != null && change.after.version() != change.comparedVersion()) {
                request.addSuccess(change.after.state().put(key));
            }
        });
        if (!events.isEmpty()) {
            request.addSuccess(Bundle.put(turn.decider(), turn.number(), events));
        }
        return request.addFailure(turn.get())
                .addFailure(Ops.getAll(Counter.PREFIX))
                .build();
    }

    boolean exceededBy(Counter actual) {
        return ceilings.stream()
                .anyMatch(ceiling -> ceiling.decider() == actual.decider()
                        && ceiling.resource() == actual.resource()
                        && ceiling.amount() < actual.amount());
    }

    List<String> ids() {
        return List.copyOf(changes.keySet());
    }

    void committed() {
        changes.forEach((id, change) -> {
            if (change.after != null) {
                cache.retireIfSettled(id, change.after);
            }
        });
        replies.forEach(Runnable::run);
    }

    /** Later transactions must have been undone first. */
    void undo() {
        changes.forEach((id, change) -> cache.set(id, change.before));
        System.arraycopy(ownBefore, 0, usage.own, 0, ownBefore.length);
    }

    private Known write(@Nullable Query query, Decision decision, IdState state) {
        Change change = changeOf(decision.id());
        Known known = new Known(query, decision, state, change.comparedVersion() + 1);
        change.after = known;
        cache.set(decision.id(), known);
        return known;
    }

    private Change changeOf(String id) {
        return changes.computeIfAbsent(id, untouched -> new Change(cache.get(id)));
    }

    private long deadline(Query query) {
        return wallMs + (long) (query.leaseS() * 1000);
    }
}
