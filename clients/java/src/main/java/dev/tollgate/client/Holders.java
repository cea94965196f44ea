package dev.tollgate.client;

import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes callers the holders of their queries, and ends what they leave behind. */
@SuppressWarnings("CollectionUndefinedEquality") // Its sets of futures go by identity.
final class Holders {
    private static final String CLOSED = "The client was closed.";
    private static final String CANNOT_SLOW = " has a floor under 1, so it may not run at full speed."
            + " Set ClientOptions.withFollowSpeeds(true), and keep the work to Reservation.speed().";

    /** A resume's wait ends as soon as the earlier holder says that it has stopped. */
    private static final double LONGEST_POLL_GAP_S = 1;

    private final TollgateClient client;
    private final Loop loop;
    private final Dispatcher dispatcher;
    private final LeaseKeeper keeper;
    private final SpeedKeeper speeds;
    private final boolean followsSpeeds;
    private final Withdrawals withdrawals;
    private final Set<CompletableFuture<?>> releases = Collections.synchronizedSet(byIdentity());

    /** Only the client's thread uses these two. */
    private final Set<Handout> undecided = byIdentity();

    private boolean closed;

    Holders(TollgateClient client, Dispatcher dispatcher, ClientOptions options) {
        this.client = client;
        this.dispatcher = dispatcher;
        loop = client.loop;
        keeper = new LeaseKeeper(loop, dispatcher, options.recorder());
        speeds = new SpeedKeeper(loop, dispatcher);
        followsSpeeds = options.followSpeeds();
        withdrawals = new Withdrawals(client, dispatcher, options.patience());
    }

    Handout handout(Consumer<Reservation> beforeTheCaller) {
        return new Handout(loop, beforeTheCaller);
    }

    /** A query that replaces a resumed one must bear the name under which that was resumed. */
    Handout reserve(Query asked, @Nullable String resumedAs, Handout handout) {
        Query query = withinAbility(asked);
        String given = resumedAs == null ? query.labels().get(Holder.LABEL) : null;
        String holder = resumedAs != null ? resumedAs : given != null ? given : withdrawals.holderFor(query.id());
        withdrawals.repeated(query.id(), holder);
        Query named = Holder.named(query, holder);
        Call submit = Call.submit(named);
        CompletableFuture<Reservation> decided = submit.answer.thenCompose(reply -> reply.status() == 409
                // Without the holder's name, only a different query conflicts.
                ? client.submit(Holder.unnamed(query)).thenApply(record -> Reservation.ofAnother(client, record))
                : withFreshLease(named, holder, reply, submit).thenApply(Reservation::yieldingIfResumed));
        // A caller that names the holder itself may repeat the call in another process.
        return start(
                handout,
                submit,
                given != null
                        ? decided
                        : decided.whenComplete((reservation, fault) -> {
                            if (fault != null && !handout.isDone()) {
                                withdrawals.failed(
                                        named,
                                        cause(fault) instanceof TollgateException failed && failed.status() == 0);
                            }
                        }));
    }

    Handout reserveShared(Query asked) {
        Query query = withinAbility(asked);
        Call submit = Call.submit(query);
        String holder = query.labels().get(Holder.LABEL);
        withdrawals.repeated(query.id(), holder);
        return start(
                handout(decided -> {}),
                submit,
                submit.answer.thenCompose(reply -> withFreshLease(query, holder, reply, submit)));
    }

    Handout resume(String id) {
        String holder = Tags.fresh().substring(1);
        Call resume = Call.resume(id, holder);
        Handout handout = handout(decided -> {});
        return start(handout, resume, resume.answer.thenCompose(reply -> onceAlone(holder, reply, resume, handout)));
    }

    Handout resumeShared(String id) {
        withdrawals.takenUp(id);
        Call renew = Call.about(Op.RENEW, id);
        return start(
                handout(decided -> {}),
                renew,
                renew.answer.thenApply(reply -> new Reservation(client, null, reply.anyRecord(), renew.sentUs, null)));
    }

    /** Has {@link #close} wait for a release. */
    <T> CompletableFuture<T> beforeClosing(CompletableFuture<T> release) {
        releases.add(release);
        var unused = release.whenComplete((done, fault) -> releases.remove(release));
        return release;
    }

    /** The future completes once all that was held or asked for is released, or has failed to be. */
    CompletableFuture<?> close() {
        closed = true;
        List.copyOf(undecided).forEach(handout -> handout.completeExceptionally(TollgateException.unanswered(CLOSED)));
        for (Reservation reservation : keeper.kept()) {
            reservation.lose(CLOSED);
            var unused = reservation.cancel();
        }
        keeper.close();
        var unused = beforeClosing(withdrawals.close());
        return released();
    }

    /** One release can lead to another, as when a withdrawal finds that it has something to cancel. */
    private CompletableFuture<Boolean> released() {
        List<CompletableFuture<?>> open = new ArrayList<>(releases);
        open.addAll(dispatcher.endings());
        open.removeIf(CompletableFuture::isDone);
        return open.isEmpty()
                ? CompletableFuture.completedFuture(true)
                : CompletableFuture.allOf(open.toArray(CompletableFuture<?>[]::new))
                        .handle((done, fault) -> true)
                        .thenComposeAsync(done -> released(), loop);
    }

    /** A program that follows no speeds would run at full speed on part of a reservation. */
    private Query withinAbility(Query query) {
        return query.mayBeSlowed() && !followsSpeeds ? query.withCanSlow(false) : query;
    }

    private Handout start(Handout handout, Call first, CompletableFuture<Reservation> decided) {
        loop.execute(() -> {
            if (closed) {
                handout.fail(TollgateException.unanswered(CLOSED));
                return;
            }
            undecided.add(handout);
            dispatcher.start(first);
            var unused = decided.whenComplete((reservation, fault) -> handOver(handout, first, reservation, fault));
            var unusedToo = beforeClosing(handout.ifCalledOff(() -> callOff(handout, first)));
        });
        return handout;
    }

    private void handOver(Handout handout, Call first, Reservation reservation, @Nullable Throwable fault) {
        undecided.remove(handout);
        if (fault != null) {
            handout.fail(cause(fault));
        } else if (reservation.kept() && reservation.placement().rigid()) {
            handOverRigid(handout, first, reservation);
        } else if (!followsSpeeds && reservation.isKeptInPart()) {
            // Only a resume gets here. The lease is left for a holder that can slow, or to expire.
            handout.fail(new TollgateException(400, reservation.id() + CANNOT_SLOW, reservation.record()));
        } else {
            keeper.keep(reservation, first.query());
            speeds.follow(reservation);
            handout.give(reservation);
        }
    }

    /** Its caller knows nothing of speeds, so it gets the reservation only once the work may run. */
    private void handOverRigid(Handout handout, Call first, Reservation reservation) {
        Query query = first.query();
        boolean alreadyRuns =
                query == null ? first.operation != null && first.operation.op() == Op.RENEW : query.replaces() != null;
        keeper.keep(reservation, query);
        if (alreadyRuns) {
            speeds.takeOver(reservation, query);
            handout.give(reservation);
        } else {
            undecided.add(handout);
            speeds.awaitStart(reservation, () -> {
                undecided.remove(handout);
                handout.give(reservation);
            });
        }
    }

    private void callOff(Handout handout, Call first) {
        loop.execute(() -> {
            first.answer.cancel(false);
            undecided.remove(handout);
        });
        Query query = first.query();
        if (query != null) {
            var unused = beforeClosing(withdrawals.withdraw(query));
        }
    }

    /** A promise counts from when it was asked for, so little may be left of it after a long wait. */
    private CompletableFuture<Reservation> withFreshLease(
            Query query, @Nullable String holder, Reply decided, Call submit) {
        Reservation reservation =
                new Reservation(client, holder, decided.body(QueryRecord.class), submit.sentUs, submit.startedUs);
        if (!reservation.kept() || reservation.remaining().toMillis() > query.leaseS() * 500) {
            return CompletableFuture.completedFuture(reservation);
        }
        Call renew = Call.about(Op.RENEW, query.id());
        return dispatcher
                .ask(renew)
                .thenApply(reply -> new Reservation(client, holder, reply.anyRecord(), renew.sentUs, submit.startedUs));
    }

    /** Renews a resumed lease until no earlier holder is promised any of it. */
    private CompletableFuture<Reservation> onceAlone(String holder, Reply first, Call resume, Handout handout) {
        CompletableFuture<Reservation> alone = new CompletableFuture<>();
        waitOut(holder, first.anyRecord(), resume, handout, alone);
        return alone;
    }

    private void waitOut(
            String holder, QueryRecord record, Call asked, Handout handout, CompletableFuture<Reservation> alone) {
        Reservation reservation = new Reservation(client, holder, record, asked.sentUs, null);
        Lease lease = record.lease();
        Lease.Resumed resumed = lease == null ? null : lease.resumed();
        if (lease == null
                || resumed == null
                || !reservation.kept()
                || (resumed.waitS() == 0 && reservation.remaining().toMillis() > lease.remainingS() * 500)) {
            alone.complete(reservation.yieldingIfResumed());
            return;
        }
        double gapS = Math.min(Math.min(resumed.waitS(), LONGEST_POLL_GAP_S), lease.remainingS() / 3);
        loop.after(Math.max(LeaseKeeper.LEAST_GAP_US, (long) (gapS * 1e6)), () -> {
            // The earlier holder may still be running, so a caller that has left leaves the lease to expire.
            if (!handout.isDone()) {
                Call renew = Call.about(Op.RENEW, record.id());
                var unused = dispatcher
                        .ask(renew)
                        .thenAccept(reply -> waitOut(holder, reply.anyRecord(), renew, handout, alone))
                        .exceptionally(fault -> {
                            alone.completeExceptionally(fault);
                            return null;
                        });
            }
        });
    }

    private static <T> Set<T> byIdentity() {
        return Collections.newSetFromMap(new IdentityHashMap<>());
    }

    private static Throwable cause(Throwable fault) {
        return fault instanceof CompletionException && fault.getCause() != null ? fault.getCause() : fault;
    }
}
