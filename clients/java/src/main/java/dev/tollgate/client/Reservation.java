package dev.tollgate.client;

import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A decided query. If it was admitted, the client renews its lease until it is ended or lost. */
public final class Reservation implements AutoCloseable {
    private final TollgateClient client;
    private final boolean own;
    private final CompletableFuture<String> lost = new CompletableFuture<>();
    private volatile QueryRecord record;
    private volatile long promisedUntilUs;
    private volatile Consumer<List<String>> onDown = down -> {};

    /** Whether the latest {@link #replace} was admitted. */
    private volatile CompletableFuture<Boolean> replaced = CompletableFuture.completedFuture(false);

    /** The client's only hold on it, so that an ended reservation does not stay in memory until its renewal is due. */
    final AtomicReference<@Nullable Reservation> whileKept = new AtomicReference<>(this);

    Reservation(TollgateClient client, QueryRecord record, long askedUs) {
        this(client, record, askedUs, true);
    }

    private Reservation(TollgateClient client, QueryRecord record, long askedUs, boolean own) {
        this.client = client;
        this.own = own;
        this.record = record;
        update(record, askedUs);
    }

    static Reservation ofAnother(TollgateClient client, QueryRecord record) {
        Reservation reservation = new Reservation(client, record, 0, false);
        reservation.abandon();
        return reservation;
    }

    /** Whether another caller holds the lease. This one may then neither run the work nor end it. */
    public boolean heldByAnother() {
        return !own && record.held();
    }

    public String id() {
        return record.id();
    }

    /** The latest record that the client has seen. */
    public QueryRecord record() {
        return record;
    }

    /** Throws an {@link IllegalStateException} if the query was rejected. */
    public Placement placement() {
        if (record.decision() instanceof Decision.Admission admission) {
            return admission.placement();
        }
        throw new IllegalStateException(id() + " was rejected. Check mayRun() first.");
    }

    /** Whether the work may run at this moment, by this process's own clock. */
    public boolean mayRun() {
        return !remaining().isZero();
    }

    /** How long the work may run if no further renewal succeeds. */
    public Duration remaining() {
        long leftUs = kept() ? promisedUntilUs - ClientClock.micros() : 0;
        return Duration.of(Math.max(0, leftUs), ChronoUnit.MICROS);
    }

    /** Completes, with the reason, if the lease ends other than by its holder's wish. The work must then stop. */
    public CompletableFuture<String> lost() {
        return lost.copy();
    }

    /** The placement's sites and links that did not answer, as of the last renewal. The lease is still held. */
    public List<String> down() {
        Lease lease = record.lease();
        return lease == null ? List.of() : lease.down();
    }

    /** Sets what is called, on the client's thread, with {@link #down} whenever a renewal changes it. */
    public void onDown(Consumer<List<String>> listener) {
        onDown = listener;
    }

    /**
     * Moves, grows or shrinks: reserves {@code next}, which needs a new ID, in place of this query. If that is admitted,
     * this one has ended, and is not reported as lost. If it is rejected, this one is still held.
     */
    public CompletableFuture<Reservation> replace(Query next) {
        if (!own) {
            throw new IllegalStateException(id() + " is another holder's.");
        }
        CompletableFuture<Reservation> answer = new CompletableFuture<>();
        replaced = answer.handle((other, fault) -> fault == null && other.record.held());
        var unused = client.reserve(next.withReplaces(id())).whenComplete((other, fault) -> {
            if (fault != null) {
                answer.completeExceptionally(fault);
                return;
            }
            if (other.record.held()) {
                // The cluster keeps this one's room until it knows that the holder has heard.
                var unusedCompletion = complete(null);
            }
            if (!answer.complete(other)) {
                var unusedCancel = other.cancel();
            }
        });
        return answer;
    }

    public CompletableFuture<QueryRecord> complete(@Nullable Actual actual) {
        whileKept.set(null);
        return own && record.held() ? client.complete(id(), actual) : CompletableFuture.completedFuture(record);
    }

    public CompletableFuture<QueryRecord> cancel() {
        whileKept.set(null);
        return own && record.held() ? client.cancel(id()) : CompletableFuture.completedFuture(record);
    }

    /** Stops renewing, and leaves the lease to expire or to another holder. */
    public void abandon() {
        whileKept.set(null);
    }

    /** Completes the query, unless it has been ended, abandoned or lost, and waits for the answer. */
    @Override
    public void close() {
        if (whileKept.get() != null) {
            record = BlockingClient.await(complete(null));
        }
    }

    boolean kept() {
        return whileKept.get() != null && record.held();
    }

    long promisedUntilUs() {
        return promisedUntilUs;
    }

    /** Only the client's thread calls it. */
    void update(QueryRecord latest, long askedUs) {
        if (latest.lease() != null) {
            promisedUntilUs =
                    Math.max(promisedUntilUs, askedUs + (long) (latest.lease().remainingS() * 1e6));
        }
        List<String> before = down();
        record = latest;
        if (latest.held() && !before.equals(down())) {
            // A listener that throws must not end the renewals.
            var unused = CompletableFuture.completedFuture(down()).thenAccept(onDown);
        }
    }

    void lose(String why) {
        if (whileKept.getAndSet(null) != null) {
            // A renewal can hear of a replacement before its submit does.
            boolean completed = record.lease() != null && record.lease().state() == Lease.State.COMPLETED;
            var unused = (completed ? replaced : CompletableFuture.completedFuture(false)).thenAccept(ownWish -> {
                if (!ownWish) {
                    lost.complete(why);
                }
            });
        }
    }
}
