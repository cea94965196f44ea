package dev.tollgate.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Speed;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A decided query. If it was admitted, the client keeps its lease and its speed until it is ended or lost. */
public final class Reservation implements AutoCloseable {
    private final TollgateClient client;
    private final boolean own;
    private final CompletableFuture<String> lost = new CompletableFuture<>();
    private final @Nullable Throttle throttle;
    /** Null after a restart, when the work so far is unknown. */
    private final @Nullable Long submittedUs;

    private volatile QueryRecord record;
    private volatile boolean gaveUp;
    private volatile @Nullable SpeedListener onSpeed;
    private volatile long promisedUntilUs;
    private volatile Consumer<List<String>> onDown = down -> {};

    /** Whether the latest {@link #replace} was admitted. */
    private volatile CompletableFuture<Boolean> replaced = CompletableFuture.completedFuture(false);

    /** The client's only hold on it, so that an ended reservation does not stay in memory until its renewal is due. */
    final AtomicReference<@Nullable Reservation> whileKept = new AtomicReference<>(this);

    /** Only the client's thread uses it. */
    private static final class SpeedListener {
        private final Consumer<Speed> listener;
        private @Nullable Speed told;

        SpeedListener(Consumer<Speed> listener) {
            this.listener = listener;
        }

        void tell(Speed speed) {
            if (told == null || Throttle.differ(told, speed)) {
                told = speed;
                call(listener, speed);
            }
        }
    }

    Reservation(TollgateClient client, QueryRecord record, long askedUs, @Nullable Long submittedUs) {
        this(client, record, askedUs, submittedUs, true);
    }

    private Reservation(
            TollgateClient client, QueryRecord record, long askedUs, @Nullable Long submittedUs, boolean own) {
        this.client = client;
        this.own = own;
        this.record = record;
        this.submittedUs = submittedUs;
        long nowUs = ClientClock.micros();
        throttle = record.decision() instanceof Decision.Admission admission
                        && admission.placement().deadline() != null
                ? new Throttle(record.id(), admission.placement(), requireNonNullElse(submittedUs, nowUs), nowUs)
                : null;
        extendPromise(record, askedUs);
    }

    static Reservation ofAnother(TollgateClient client, QueryRecord record) {
        Reservation reservation = new Reservation(client, record, 0, null, false);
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
     * How fast the work may run at this moment, from its floor to 1, and the cores that it may use at each site. It says
     * nothing of the lease, for which see {@link #mayRun}.
     */
    public Speed speed() {
        return throttle != null ? throttle.speed(ClientClock.micros()) : Throttle.floor(id(), placement());
    }

    /** Sets what is called, on the client's thread, with {@link #speed}: at once, and then whenever it changes. */
    public void onSpeed(Consumer<Speed> listener) {
        onSpeed = new SpeedListener(listener);
        client.onLoop(this::tellSpeed);
    }

    /** Whether it was {@link #lost} because it had no floor, and was held back until even full speed would be late. */
    public boolean gaveUp() {
        return gaveUp;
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
                var unusedCompletion = completeUntimed(null);
            }
            if (!answer.complete(other)) {
                var unusedCancel = other.cancel();
            }
        });
        return answer;
    }

    /** For a query with a deadline it also reports {@code full_speed_s}, unless {@code actual} has that. */
    public CompletableFuture<QueryRecord> complete(@Nullable Actual actual) {
        Actual given = requireNonNullElse(actual, new Actual(null, null));
        return completeUntimed(
                throttle != null && submittedUs != null && kept() && given.fullSpeedS() == null
                        ? given.withFullSpeedS(throttle.doneS(ClientClock.micros()))
                        : actual);
    }

    /** For work that failed or was cut short, whose time says nothing of how long such work takes. */
    public CompletableFuture<QueryRecord> completeUntimed(@Nullable Actual actual) {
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
        extendPromise(latest, askedUs);
        List<String> before = down();
        record = latest;
        if (latest.held() && !before.equals(down())) {
            call(onDown, down());
        } else if (!latest.held() && latest.lease() != null) {
            lose("The lease has ended: " + latest.lease().state().name().toLowerCase(Locale.ROOT) + ".");
        }
    }

    /** Only a query with a deadline has one. */
    Throttle throttle() {
        return requireNonNull(throttle);
    }

    void tellSpeed() {
        SpeedListener listener = onSpeed;
        if (listener != null && kept()) {
            listener.tell(speed());
        }
    }

    void giveUp() {
        if (whileKept.getAndSet(null) != null) {
            gaveUp = true;
            lost.complete("The query gave up: it had only spare capacity, and too little to finish by its deadline.");
            var unused = cancel();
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

    private void extendPromise(QueryRecord latest, long askedUs) {
        if (latest.lease() != null) {
            promisedUntilUs =
                    Math.max(promisedUntilUs, askedUs + (long) (latest.lease().remainingS() * 1e6));
        }
    }

    /** A listener that throws must not end the renewals. */
    private static <T> void call(Consumer<T> listener, T news) {
        var unused = CompletableFuture.completedFuture(news).thenAccept(listener);
    }
}
