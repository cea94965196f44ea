package dev.tollgate.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Speed;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A decided query. If it was admitted, the client keeps its lease and its speed until it is ended or lost. */
public final class Reservation implements AutoCloseable {
    static final String TOO_LATE = "The lease could not be renewed in time.";
    private static final String RESUMED = "Another holder has resumed the query.";
    private static final String HOPELESS =
            "The query gave up: it had only spare capacity, and too little to finish by its deadline.";

    static final String UNCONFIRMED = "The query was preempted: its spare capacity could not be confirmed in time.";

    private static final long CANCEL_AGAIN_US = 1_000_000;

    private final TollgateClient client;
    /** Null unless it was admitted with a deadline, or as preemptible. */
    private final @Nullable Throttle throttle;

    /** False after a resume, when the work so far is unknown. */
    private final boolean sawAllTheWork;

    /** Null if it is shared. */
    private final @Nullable String holder;

    private final CompletableFuture<String> lost = new CompletableFuture<>();

    /** Whether it was promised time, and has not yet told the cluster that it has stopped. */
    private final AtomicBoolean promised = new AtomicBoolean();

    private volatile boolean own;
    private volatile boolean gaveUp;
    private volatile boolean preempted;
    private volatile @Nullable SpeedListener onSpeed;
    private volatile QueryRecord record;
    private volatile long promisedUntilUs;
    private volatile Consumer<List<String>> onDown = down -> {};

    /** The latest {@link #replace}, and what it gave if it was admitted. */
    private volatile @Nullable Handout replacement;

    private volatile @Nullable Reservation successor;

    /** Those that it has replaced, whose placements its caller may not have left yet. */
    private volatile List<Reservation> predecessors = List.of();

    /** The client's only hold on it, so that an ended reservation does not stay in memory until its renewal is due. */
    final AtomicReference<@Nullable Reservation> whileKept = new AtomicReference<>(this);

    /** {@code submittedUs} is null if another call submitted the query. */
    Reservation(
            TollgateClient client,
            @Nullable String holder,
            QueryRecord record,
            long askedUs,
            @Nullable Long submittedUs) {
        this.client = client;
        this.holder = holder;
        this.record = record;
        sawAllTheWork = submittedUs != null;
        throttle = record.decision() instanceof Decision.Admission admission
                        && admission.placement().paced()
                ? new Throttle(
                        record.id(),
                        admission.placement(),
                        requireNonNullElse(submittedUs, askedUs),
                        client.loop.micros())
                : null;
        own = !isResumedByAnother(record);
        promised.set(record.held());
        extendPromise(record, askedUs);
        if (!own) {
            abandon();
        }
    }

    static Reservation ofAnother(TollgateClient client, QueryRecord record) {
        Reservation reservation = new Reservation(client, null, record, 0, null);
        reservation.own = false;
        reservation.promised.set(false);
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

    /** How long the work may run if no further renewal succeeds, or if rigid work is granted no further speed. */
    public Duration remaining() {
        long leftUs = kept() ? Math.min(promisedUntilUs, grantedUntilUs()) - client.loop.micros() : 0;
        return Duration.of(Math.max(0, leftUs), ChronoUnit.MICROS);
    }

    /** How long the lease itself lasts if no further renewal succeeds. Its memory and GPUs are reserved for that long. */
    public Duration leaseRemaining() {
        return Duration.of(Math.max(0, promisedUntilUs - client.loop.micros()), ChronoUnit.MICROS);
    }

    /** Completes, with the reason, if the lease ends other than by its holder's wish. The work must then stop. A loss that
     * only the answer to {@link #complete} or {@link #close} shows is told before either returns. */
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
     * How fast the work may run at this moment, from its floor to 1, and the cores that it may use at each site. Its
     * {@code validS} counts from now, and is 0 for the floor, which holds for as long as {@link #mayRun} does.
     */
    public Speed speed() {
        return throttle != null ? throttle.speed(client.loop.micros()) : Throttle.floor(id(), placement());
    }

    /** Sets what is called, on the client's thread, with {@link #speed}: at once, and then whenever it changes. */
    public void onSpeed(Consumer<Speed> listener) {
        onSpeed = new SpeedListener(listener);
        client.loop.execute(this::tellSpeed);
    }

    /** Whether it was {@link #lost} because it had no floor, and was held back until even full speed would be late. */
    public boolean gaveUp() {
        return gaveUp;
    }

    /** Whether it was {@link #lost} because it is preemptible, cannot slow, and had no spare. It may start again under a new ID. */
    public boolean preempted() {
        return preempted;
    }

    /**
     * Moves, grows or shrinks: reserves {@code next}, which needs a new ID, in place of this query. If that is admitted,
     * this one has ended, and is not reported as lost. Leave its placement within {@link #timeToMove}, and then {@link
     * #complete} it, which frees its room. If it is rejected, this one is still held.
     */
    public CompletableFuture<Reservation> replace(Query next) {
        if (!own) {
            throw new IllegalStateException(id() + " is another holder's.");
        }
        Handout answer = client.holders.handout(this::succeededBy);
        var unused = answer.dropped.thenAccept(lost::complete);
        replacement = answer;
        Lease lease = record.lease();
        String resumedAs = lease != null && lease.resumed() != null ? holder : null;
        return client.holders.reserve(next.withReplaces(id()), resumedAs, answer);
    }

    /** How long the work may stay on this placement now that it has been replaced. Zero if it has not, or has been ended. */
    public Duration timeToMove() {
        long leftUs = successor != null && promised.get() ? promisedUntilUs - client.loop.micros() : 0;
        return Duration.of(Math.max(0, leftUs), ChronoUnit.MICROS);
    }

    /** For a query that may use spare it also reports {@code full_speed_s}, unless {@code actual} has that. */
    public CompletableFuture<QueryRecord> complete(@Nullable Actual actual) {
        if (throttle == null || !sawAllTheWork || !mayRun() || (actual != null && actual.fullSpeedS() != null)) {
            return completeUntimed(actual);
        }
        double doneS = throttle.doneS(client.loop.micros());
        return completeUntimed(
                requireNonNullElse(actual, new Actual(null, null)).withFullSpeedS(doneS));
    }

    /** For work that failed or was cut short, whose time says nothing of how long such work takes. */
    public CompletableFuture<QueryRecord> completeUntimed(@Nullable Actual actual) {
        if (kept() && !mayRun()) {
            loseAsLate();
        }
        boolean wasKept = kept();
        return endWithPredecessors(Op.COMPLETE, actual).thenApply(latest -> {
            Lease lease = latest.lease();
            if (wasKept && lease != null && lease.state() != Lease.State.COMPLETED) {
                lost.complete(own ? ended(lease) : RESUMED);
            }
            return latest;
        });
    }

    public CompletableFuture<QueryRecord> cancel() {
        return endWithPredecessors(Op.CANCEL, null);
    }

    /** Stops renewing, and leaves the lease to expire or to another holder. */
    public void abandon() {
        whileKept.set(null);
    }

    /**
     * Completes the query, or the last of those that replaced it, and waits for the answer. One that has been ended or
     * abandoned is left alone, and one that was lost is cancelled with no wait. Stop the work first: this tells the cluster
     * that its room may go to others.
     */
    @Override
    public void close() {
        Reservation last = this;
        for (Reservation next = this; next != null; next = next.successor) {
            last = next;
            Handout undecided = next.replacement;
            if (undecided != null) {
                undecided.cancel(false);
            }
        }
        if (last.whileKept.get() != null) {
            client.loop.await(last.complete(null));
        } else if (last.lost.isDone()) {
            var unused = last.cancel();
        }
    }

    boolean kept() {
        return whileKept.get() != null && record.held();
    }

    /** Whether it is kept with a floor under 1. */
    boolean isKeptInPart() {
        return throttle != null && kept() && placement().floor() < 1;
    }

    Throttle throttle() {
        return requireNonNull(throttle);
    }

    void tellSpeed() {
        SpeedListener listener = onSpeed;
        if (listener != null && kept()) {
            listener.tell(speed());
        }
    }

    void giveUpAsLate() {
        gaveUp = true;
        lose(HOPELESS);
        if (client.cancelsStopped) {
            var unused = end(Op.CANCEL, null);
        }
    }

    void preempt(String why) {
        if (kept()) {
            preempted = true;
            lose(why);
            if (client.cancelsStopped) {
                cancelThroughOutages();
            }
        }
    }

    /** Nobody waits for this call, so it can outlast the client's patience. Until it is heard, the query holds its tenant's quota. */
    private void cancelThroughOutages() {
        var unused = end(Op.CANCEL, null).whenComplete((ended, fault) -> {
            if (fault != null
                    && fault.getCause() instanceof TollgateException failed
                    && failed.status() == 0
                    && client.loop.micros() < promisedUntilUs) {
                client.loop.after(CANCEL_AGAIN_US, this::cancelThroughOutages);
            }
        });
    }

    /** The time for which it may run is up. */
    void loseAsLate() {
        if (grantedUntilUs() < promisedUntilUs) {
            preempt(UNCONFIRMED);
        } else {
            lose(TOO_LATE);
        }
    }

    private long grantedUntilUs() {
        return throttle == null ? Long.MAX_VALUE : throttle.mustStopAtUs();
    }

    long promisedUntilUs() {
        return promisedUntilUs;
    }

    /** Takes the answer to a renewal. Only the client's thread calls it. */
    void update(QueryRecord latest, long askedUs) {
        if (!record.held()) {
            return;
        }
        List<String> before = down();
        record = latest;
        if (isResumedByAnother(latest)) {
            own = false;
            lose(RESUMED);
        } else if (latest.held()) {
            extendPromise(latest, askedUs);
            if (!before.equals(down())) {
                // A listener that throws must not end the renewals.
                var unused = CompletableFuture.completedFuture(down()).thenAccept(onDown);
            }
        } else if (latest.lease() != null) {
            lose(ended(latest.lease()));
        }
    }

    /** Likewise. An answer that comes after the promise has ended revives nothing. */
    void renewedInGroup(long askedUs, double remainingS, List<String> down) {
        if (!mayRun()) {
            loseAsLate();
        } else if (down.equals(down())) {
            promisedUntilUs = Math.max(promisedUntilUs, askedUs + (long) (remainingS * 1e6));
        } else {
            Lease last = requireNonNull(record.lease());
            update(
                    new QueryRecord(
                            record.decision(),
                            new Lease(last.state(), remainingS, down, null, last.line(), last.claimedUsd())),
                    askedUs);
        }
    }

    void lose(String why) {
        if (whileKept.getAndSet(null) == null) {
            return;
        }
        Handout undecided = replacement;
        if (undecided == null || record.lease() == null || record.lease().state() != Lease.State.COMPLETED) {
            lost.complete(why);
            return;
        }
        // A renewal can hear of a replacement before its submit does.
        var unused = undecided.settled.thenRun(() -> {
            if (successor == null) {
                lost.complete(why);
            }
        });
    }

    /** For a caller that has not started, and never will if another has resumed the query meanwhile. */
    Reservation yieldingIfResumed() {
        if (!own) {
            var unused = cancel();
        }
        return this;
    }

    /** For a query that holds nothing which its caller could be using. That may not go for those that it replaced. */
    CompletableFuture<QueryRecord> giveUp(String why) {
        lose(why);
        return end(Op.CANCEL, null);
    }

    private void succeededBy(Reservation next) {
        if (next.kept()) {
            successor = next;
            abandon();
            next.predecessors = Stream.concat(predecessors.stream(), Stream.of(this))
                    .filter(old -> !old.timeToMove().isZero())
                    .toList();
        } else if (next.record.decision() instanceof Decision.Rejection no
                && no.reason().equals(Reasons.NOT_HELD)) {
            own = false;
            lose("The lease has ended, or another holder has resumed the query.");
        }
    }

    /** Work that has stopped has left its earlier placements too. Their room runs out by itself if that goes unheard. */
    private CompletableFuture<QueryRecord> endWithPredecessors(Op ending, @Nullable Actual actual) {
        if (predecessors.isEmpty()) {
            return end(ending, actual);
        }
        CompletableFuture<?>[] left = predecessors.stream()
                .filter(old -> !old.timeToMove().isZero())
                .map(old -> old.end(Op.COMPLETE, null).handle((ended, fault) -> true))
                .toArray(CompletableFuture<?>[]::new);
        return end(ending, actual).thenCombine(CompletableFuture.allOf(left), (latest, none) -> latest);
    }

    private CompletableFuture<QueryRecord> end(Op ending, @Nullable Actual actual) {
        whileKept.set(null);
        boolean untold = promised.getAndSet(false);
        if (own && record.held()) {
            return client.holders.beforeClosing(
                    client.endAs(holder, ending, id(), actual).thenApply(latest -> {
                        own = !isResumedByAnother(latest);
                        // Only the first of two endings is told what relays have claimed.
                        record = hasFinalClaims(record) ? record : latest;
                        return latest;
                    }));
        }
        if (successor != null && (untold || actual != null)) {
            // Its figures may come after its room was given up.
            return client.holders.beforeClosing(client.endAs(holder, ending, id(), actual));
        }
        if (untold && wasEndedByAnother()) {
            // The cluster keeps this holder's room, or has its successor wait, until it hears this or the time is up.
            var unused = client.holders.beforeClosing(client.endAs(holder, ending, id(), null));
        }
        return CompletableFuture.completedFuture(record);
    }

    private static boolean hasFinalClaims(QueryRecord known) {
        return !known.held() && known.lease() != null && known.lease().claimedUsd() != null;
    }

    /** By a resume, a replacement, a completion or a cancellation. */
    private boolean wasEndedByAnother() {
        return !own || (record.lease() != null && record.lease().state() != Lease.State.EXPIRED);
    }

    private boolean isResumedByAnother(QueryRecord latest) {
        Lease.Resumed resumed = latest.lease() == null ? null : latest.lease().resumed();
        return resumed != null && !resumed.holder().equals(holder);
    }

    private void extendPromise(QueryRecord latest, long askedUs) {
        if (own && latest.lease() != null) {
            promisedUntilUs =
                    Math.max(promisedUntilUs, askedUs + (long) (latest.lease().remainingS() * 1e6));
        }
    }

    private static String ended(Lease lease) {
        return "The lease has ended: " + lease.state().name().toLowerCase(Locale.ROOT) + ".";
    }
}
