package dev.tollgate.testbed.load;

import static java.util.Objects.requireNonNull;

import dev.tollgate.audit.Audit;
import dev.tollgate.client.ClientClock;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateException;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import dev.tollgate.testbed.load.Deadlines.Ending;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The queries of a load, each from its submission to its end. */
final class Traffic {
    /** Ending everything at once would only fill the cluster's queues. */
    private static final int MOST_ENDINGS_AT_ONCE = 4000;

    private record Abandoned(String id, long giveUpUs) {}

    private final SiteClients clients;
    private final LoadOptions options;
    private final LoadTally tally;
    private final Set<String> undecided = ConcurrentHashMap.newKeySet();
    /** Their leases are meant to end. */
    private final Set<String> beingReplaced = ConcurrentHashMap.newKeySet();
    /** Undecided too. They may wait for as long as their deadlines allow, which is no reason to go on. */
    private final AtomicInteger withDeadlines = new AtomicInteger();

    private final Map<String, CompletableFuture<Optional<Actual>>> running = new ConcurrentHashMap<>();
    private final Queue<Abandoned> abandoned = new ConcurrentLinkedQueue<>();
    /** Calls that have been made, and whose answers have not been dealt with. */
    private final AtomicInteger open = new AtomicInteger();

    /** Null unless the load is mixed. */
    private final @Nullable Replacements replacements;

    private volatile boolean ending;

    Traffic(SiteClients clients, LoadOptions options, LoadTally tally) {
        this.clients = clients;
        this.options = options;
        this.tally = tally;
        replacements = options.mix == null ? null : new Replacements(options.mix);
    }

    int running() {
        return running.size();
    }

    int undecided() {
        return undecided.size();
    }

    boolean onlyDeadlinesWait() {
        return undecided.size() <= withDeadlines.get();
    }

    boolean allEnded() {
        return undecided.isEmpty() && running.isEmpty();
    }

    boolean quiet() {
        return running.isEmpty() && open.get() == 0;
    }

    void submit(TraceLine line, long dueUs) {
        Query query = line.query();
        long sentUs = tally.sent(query, dueUs);
        undecided.add(query.id());
        if (query.replaces() != null) {
            beingReplaced.add(query.replaces());
        }
        int deadlines = tally.deadlines.finishWithinS(query) == null ? 0 : 1;
        withDeadlines.addAndGet(deadlines);
        follow(
                clients.of(query.id()).reserveShared(query),
                reservation -> {
                    tally.decided(query, reservation.record().decision(), dueUs, sentUs, running.size());
                    if (query.replaces() != null) {
                        settleReplacement(query.replaces(), reservation);
                    }
                    if (reservation.preempted()) {
                        judge(line, Ending.GAVE_UP, 0, dueUs);
                    } else if (reservation.record().held()) {
                        run(line, reservation, dueUs);
                    } else {
                        judge(line, ending ? Ending.STOPPED : Ending.REFUSED, 0, dueUs);
                    }
                    withDeadlines.addAndGet(-deadlines);
                    undecided.remove(query.id());
                },
                fault -> {
                    tally.undecided(fault, dueUs, sentUs);
                    if (fault.getCause() instanceof TollgateException refusal && refusal.status() == 0) {
                        cancel(query.id());
                    }
                    judge(line, Ending.FAILED, 0, dueUs);
                    withDeadlines.addAndGet(-deadlines);
                    undecided.remove(query.id());
                });
    }

    /** Only a holder replaces, so the replacement of a query that has stopped is dropped. */
    void replaceWhatIsDue() {
        long nowUs = ClientClock.micros();
        for (TraceLine next; replacements != null && (next = replacements.takeDue(nowUs)) != null; ) {
            if (running.containsKey(requireNonNull(next.query().replaces()))) {
                submit(next, nowUs);
            }
        }
    }

    void cancelUndecided() {
        ending = true;
        List.copyOf(undecided).forEach(this::cancel);
    }

    /** Cuts short as many running queries as the cluster can be asked to end now. */
    void endSome() {
        int room = Math.max(0, MOST_ENDINGS_AT_ONCE - open.get());
        running.values().stream().limit(room).toList().forEach(work -> work.cancel(false));
    }

    /** Reads the abandoned leases, and forgets those that have ended, or that the audit can by now call overdue. */
    boolean watchAbandoned() {
        for (int left = abandoned.size(); left > 0; left--) {
            Abandoned lease = abandoned.remove();
            follow(
                    clients.of(lease.id()).get(lease.id()),
                    found -> {
                        if (found.record() != null
                                && found.record().held()
                                && ClientClock.micros() < lease.giveUpUs()) {
                            abandoned.add(lease);
                        }
                    },
                    tally::error);
        }
        return open.get() > 0 || !abandoned.isEmpty();
    }

    /** The old query's room stays reserved until its holder says that it has left. */
    private void settleReplacement(String oldId, Reservation replacement) {
        CompletableFuture<?> old = running.get(oldId);
        if (old != null && replacement.record().decision() instanceof Decision.Admission) {
            old.cancel(false);
        } else {
            beingReplaced.remove(oldId);
        }
    }

    private void run(TraceLine line, Reservation reservation, long dueUs) {
        double floor = reservation.placement().floor();
        if (Math.floorMod(line.query().id().hashCode() * 0x9E3779B1, 10_007) < options.abandonPercent * 100.07) {
            reservation.abandon();
            // Twice the allowance, so that seconds without a prompt answer do not spoil the evidence.
            long allowedUs = (long) (2e6 * Audit.expiryAllowanceS(line.query().leaseS()));
            abandoned.add(new Abandoned(reservation.id(), ClientClock.micros() + allowedUs));
            return;
        }
        CompletableFuture<Optional<Actual>> work = options.runner.run(line, reservation, sinceS(dueUs));
        running.put(reservation.id(), work);
        if (replacements != null) {
            replacements.started(line, ClientClock.micros());
        }
        var unusedLoss = reservation.lost().thenAccept(why -> {
            if (reservation.gaveUp() || reservation.preempted()) {
                tally.stopped(why);
            } else if (!beingReplaced.contains(reservation.id())) {
                tally.lostLease(why);
            }
            work.cancel(false);
        });
        var unusedEnd = work.whenComplete((actual, cutShort) -> {
            Ending how = cutShort == null ? Ending.FINISHED : whyCutShort(reservation, work);
            judge(line, how, floor, dueUs);
            follow(
                    switch (how) {
                        case FINISHED -> reservation.complete(actual.orElse(null));
                        case REPLACED -> reservation.completeUntimed(null);
                        default -> reservation.cancel();
                    },
                    record -> {},
                    tally::error);
            running.remove(reservation.id());
        });
    }

    private Ending whyCutShort(Reservation reservation, CompletableFuture<?> work) {
        if (beingReplaced.remove(reservation.id())) {
            return Ending.REPLACED;
        }
        if (reservation.gaveUp() || reservation.preempted()) {
            return Ending.GAVE_UP;
        }
        return work.isCancelled() && !reservation.lost().isDone() ? Ending.STOPPED : Ending.FAILED;
    }

    private void judge(TraceLine line, Ending how, double floor, long dueUs) {
        tally.ended(line.query(), how);
        tally.deadlines.judge(line, how, floor, sinceS(dueUs));
    }

    private static double sinceS(long thenUs) {
        return (ClientClock.micros() - thenUs) / 1e6;
    }

    private void cancel(String id) {
        follow(clients.of(id).cancelAs(Holder.NO_NAME, id), record -> {}, tally::error);
    }

    private <T> void follow(CompletableFuture<T> call, Consumer<T> answered, Consumer<Throwable> failed) {
        open.incrementAndGet();
        var unused = call.whenComplete((answer, fault) -> {
            try {
                if (fault == null) {
                    answered.accept(answer);
                } else {
                    failed.accept(fault);
                }
            } catch (RuntimeException bug) {
                tally.error(bug);
            } finally {
                open.decrementAndGet();
            }
        });
    }
}
