package dev.tollgate.client;

import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes back submits whose answers nobody heard. The caller of one that failed may repeat it as the same holder, so that
 * one is withdrawn only once the cluster has been answering again for a while.
 */
final class Withdrawals {
    private static final int MAX_KEPT = 10_000;
    private static final long LEAST_TIME_TO_REPEAT_US = 5_000_000;
    private static final long RETRY_US = 1_000_000;
    private static final CompletableFuture<Boolean> LEFT_ALONE = CompletableFuture.completedFuture(false);

    /** One failure of a call. It is compared by identity, since a repeat can fail too. */
    private static final class Failed {
        final Query named;
        volatile boolean unanswered;

        Failed(Query named, boolean unanswered) {
            this.named = named;
            this.unanswered = unanswered;
        }
    }

    private final TollgateClient client;
    private final Dispatcher dispatcher;
    private final long timeToRepeatUs;
    private final Map<String, Failed> failed = new LinkedHashMap<>();

    Withdrawals(TollgateClient client, Dispatcher dispatcher, Duration patience) {
        this.client = client;
        this.dispatcher = dispatcher;
        timeToRepeatUs = Math.max(LEAST_TIME_TO_REPEAT_US, patience.toMillis() * 1000);
    }

    /** A name of its own for each reservation, and for a repeat that of the call which failed. */
    synchronized String holderFor(String id) {
        Failed earlier = failed.remove(id);
        return earlier != null
                ? Objects.requireNonNull(earlier.named.labels().get(Holder.LABEL))
                : Tags.fresh().substring(1);
    }

    /** A call under the name of one that failed takes its place, however it came by that name. */
    synchronized void repeated(String id, @Nullable String holder) {
        Failed earlier = failed.get(id);
        if (earlier != null && Objects.equals(holder, earlier.named.labels().get(Holder.LABEL))) {
            failed.remove(id);
        }
    }

    /** Its caller now holds it under no name, which the record will not show. */
    synchronized void takenUp(String id) {
        failed.remove(id);
    }

    /** The first is kept, since a later call can only have lost to it. Only the client's thread calls it. */
    synchronized void failed(Query named, boolean unanswered) {
        Failed call = new Failed(named, unanswered);
        if (failed.putIfAbsent(named.id(), call) == null && unanswered) {
            long overUs = client.loop.micros() + (long) ((named.longestWaitS() + named.leaseS()) * 1e6);
            client.loop.after(RETRY_US, () -> onceAnswered(call, overUs));
        }
        if (failed.size() > MAX_KEPT) {
            failed.remove(failed.keySet().iterator().next());
        }
    }

    /** For a submit that its caller has called off. It may still be on its way, so an unknown ID is cancelled too. */
    CompletableFuture<Boolean> withdraw(Query query) {
        return withdraw(query, true);
    }

    /** Withdraws at once those that can no longer be repeated. */
    synchronized CompletableFuture<?> close() {
        List<Failed> all = List.copyOf(failed.values());
        failed.clear();
        return CompletableFuture.allOf(all.stream()
                .filter(call -> call.unanswered)
                .map(call -> withdraw(call.named, false))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void onceAnswered(Failed call, long overUs) {
        if (!isUnrepeated(call)) {
            return;
        }
        var unused = client.get(call.named.id()).whenComplete((found, fault) -> {
            if (fault == null) {
                client.loop.after(timeToRepeatUs, () -> unlessRepeated(call, overUs));
            } else {
                retry(call, overUs);
            }
        });
    }

    private void unlessRepeated(Failed call, long overUs) {
        var unused = isOwn(call.named, false)
                .thenCompose(own -> own && isUnrepeated(call) ? cancel(call.named) : LEFT_ALONE)
                .whenComplete((cancelled, fault) -> {
                    call.unanswered = fault != null;
                    if (fault != null) {
                        retry(call, overUs);
                    }
                });
    }

    private void retry(Failed call, long overUs) {
        if (client.loop.micros() < overUs) {
            client.loop.after(RETRY_US, () -> onceAnswered(call, overUs));
        }
    }

    private synchronized boolean isUnrepeated(Failed call) {
        return call.equals(failed.get(call.named.id()));
    }

    private CompletableFuture<Boolean> withdraw(Query query, boolean evenIfUnknown) {
        return (Holder.isNamed(query) ? isOwn(query, evenIfUnknown) : CompletableFuture.completedFuture(true))
                .thenCompose(own -> own ? cancel(query) : LEFT_ALONE);
    }

    private CompletableFuture<Boolean> cancel(Query query) {
        return client.endAs(query.labels().get(Holder.LABEL), Op.CANCEL, query.id(), null)
                .thenApply(record -> true);
    }

    /** Whether the ID waits or is held for this submit, and not for another holder's. */
    private CompletableFuture<Boolean> isOwn(Query named, boolean ifUnknown) {
        return client.get(named.id()).thenCompose(found -> {
            QueryRecord record = found.record();
            if (record == null && !found.waiting()) {
                return CompletableFuture.completedFuture(ifUnknown);
            }
            if (record != null
                    && (record.lease() == null
                            || !record.held()
                            || record.lease().resumed() != null)) {
                return LEFT_ALONE;
            }
            return dispatcher
                    .ask(Call.queryOf(named.id()))
                    .thenApply(reply -> reply.body() instanceof Query asked
                            && Objects.equals(
                                    asked.labels().get(Holder.LABEL),
                                    named.labels().get(Holder.LABEL)));
        });
    }
}
