package dev.tollgate.kubernetes;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's query at Tollgate, which the client waits for and renews. It is shared, not resumed, so a new leader has
 * nothing to wait out, and two leaders do not take it from each other.
 */
final class Claim {
    private static final long LONGEST_ELECTION_NS = 15_000_000_000L;
    private static final long FIRST_ANSWER_NS = 1_000_000_000L;
    private static final Executor SOON = CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS);

    final int attempt;

    /** Null if the Job was already admitted. */
    final @Nullable JobQuery asked;

    private final TollgateClient client;
    private final Runnable onChange;
    private final long madeNs = System.nanoTime();
    private @Nullable String id;
    private @Nullable CompletableFuture<Reservation> answer;
    private boolean ended;
    private volatile @Nullable Long elsewhereSinceNs;
    private volatile @Nullable Reservation reservation;
    private volatile @Nullable Throwable failure;

    private Claim(TollgateClient client, int attempt, @Nullable JobQuery asked, Runnable onChange) {
        this.client = client;
        this.attempt = attempt;
        this.asked = asked;
        this.onChange = onChange;
    }

    static Claim ask(TollgateClient client, int attempt, JobQuery asked, Runnable onChange) {
        Claim claim = new Claim(client, attempt, asked, onChange);
        var unused = client.idSuffix(asked.homeSite())
                .thenAccept(suffix -> claim.submit(asked, suffix))
                .exceptionally(fault -> {
                    claim.answered(null, fault);
                    return null;
                });
        return claim;
    }

    static Claim takeOver(TollgateClient client, int attempt, String id, Runnable onChange) {
        Claim claim = new Claim(client, attempt, null, onChange);
        claim.await(id, client.resumeShared(id));
        return claim;
    }

    /** Null until its home is known. */
    synchronized @Nullable String id() {
        return id;
    }

    /** Null until it is decided. */
    @Nullable
    Reservation reservation() {
        return reservation;
    }

    @Nullable
    Throwable failure() {
        return failure;
    }

    /** Whether its first answer is probably on its way. */
    boolean isFresh() {
        return reservation == null && failure == null && System.nanoTime() - madeNs < FIRST_ANSWER_NS;
    }

    /** Whether the cluster has said that it holds nothing under this ID, as after a fence or a restore. */
    boolean isUnknown() {
        return failure instanceof TollgateException refused && (refused.status() == 404 || refused.status() == 410);
    }

    /** Whether it asked for room, and got a refusal of the token in place of a decision. */
    boolean wasTurnedAway() {
        Throwable fault = failure;
        return asked != null && fault != null && Faults.isOfToken(fault);
    }

    /**
     * For a query that may wait in a silent cell. If new IDs have gone to another cell for longer than an election takes,
     * this one has lost its home.
     */
    void lookForAnotherHome(String whole) {
        if (asked != null) {
            var unused = client.idSuffix(asked.homeSite()).thenAccept(suffix -> {
                long sinceNs = requireNonNullElse(elsewhereSinceNs, System.nanoTime());
                elsewhereSinceNs = whole.endsWith(suffix) ? null : sinceNs;
                if (hasLostItsHome()) {
                    onChange.run();
                }
            });
        }
    }

    void heardFromItsHome() {
        elsewhereSinceNs = null;
    }

    boolean hasLostItsHome() {
        Long sinceNs = elsewhereSinceNs;
        return sinceNs != null && System.nanoTime() - sinceNs > LONGEST_ELECTION_NS;
    }

    /** Stops renewing a decided query, and leaves its lease to expire or to another claim. */
    void abandon() {
        synchronized (this) {
            ended = true;
        }
        Reservation decided = reservation;
        if (decided != null) {
            decided.abandon();
        }
    }

    /**
     * Frees its room, or takes it out of the line. The future completes after the first try, and never fails. Further tries
     * go on for {@code patience}.
     */
    CompletableFuture<?> end(boolean completed, Duration patience) {
        String asking;
        CompletableFuture<Reservation> open;
        synchronized (this) {
            ended = true;
            asking = id;
            open = answer;
        }
        if (asking == null || open == null) {
            return CompletableFuture.completedFuture(false);
        }
        if (!open.cancel(false)) {
            var unused = open.thenAccept(Reservation::abandon);
        }
        return release(asking, completed, System.nanoTime() + patience.toNanos());
    }

    private CompletableFuture<?> release(String whole, boolean completed, long untilNs) {
        return (completed ? client.completeAs(JobQuery.HOLDER, whole, null) : client.cancelAs(JobQuery.HOLDER, whole))
                .handle((record, fault) -> {
                    if (fault != null && Faults.mayPass(fault) && System.nanoTime() - untilNs < 0) {
                        SOON.execute(() -> {
                            var unused = release(whole, completed, untilNs);
                        });
                    }
                    return fault == null;
                });
    }

    private synchronized void submit(JobQuery query, String suffix) {
        if (!ended) {
            String whole = query.query().id() + suffix;
            await(whole, client.reserveShared(query.query().withId(whole)));
        }
    }

    private synchronized void await(String whole, CompletableFuture<Reservation> decided) {
        id = whole;
        answer = decided;
        var unused = decided.whenComplete(this::answered);
    }

    private void answered(@Nullable Reservation decided, @Nullable Throwable fault) {
        reservation = decided;
        failure = fault instanceof CompletionException wrapped ? wrapped.getCause() : fault;
        if (decided != null) {
            var unused = decided.lost().thenRun(() -> {
                onChange.run();
                renewUntilEnded(decided.id());
            });
        }
        onChange.run();
    }

    /**
     * The client stops renewing a query that is preempted or late, but its pods use their room until they have gone. That
     * can take as long as the API server is away, so this must not wait for the Job's steps.
     */
    private void renewUntilEnded(String whole) {
        if (!isEnded()) {
            var unused = client.renew(whole).whenComplete((record, fault) -> {
                if (fault == null ? record.held() : Faults.mayPass(fault)) {
                    SOON.execute(() -> renewUntilEnded(whole));
                }
            });
        }
    }

    private synchronized boolean isEnded() {
        return ended;
    }
}
