package dev.tollgate.client;

import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.Json;
import dev.tollgate.model.Actual;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Home;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.TopologyView;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.dns.AddressResolverOptions;
import io.vertx.core.file.FileSystemOptions;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous client. Any thread may call it. A call is retried under the same ID, at other nodes if need be,
 * until it has an answer or its patience is spent; it then fails with a {@link TollgateException}. Futures complete on
 * the thread that also renews the leases, so whatever blocks belongs in a stage with an executor of its own.
 */
public final class TollgateClient implements AutoCloseable {
    /** All clients of a process share these daemon threads, and each client keeps to one of them. */
    private static final Vertx LOOPS = Vertx.vertx(new VertxOptions()
            // Otherwise a host that moves is never found again.
            .setAddressResolverOptions(new AddressResolverOptions()
                    .setHostsRefreshPeriodUnit(TimeUnit.SECONDS)
                    .setHostsRefreshPeriod(1)
                    .setCacheMaxTimeToLive(30))
            .setUseDaemonThread(true)
            .setEventLoopPoolSize(Math.min(8, Runtime.getRuntime().availableProcessors()))
            .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));

    private static final int EVENTS_PER_PAGE = 5000;
    private static final String FOLLOW_SPEEDS =
            "Set ClientOptions.withFollowSpeeds(true), and keep the work to Reservation.speed().";

    /**
     * What a read found.
     *
     * @param record null if the ID has no decision
     * @param waiting whether a query with this ID waits for one
     */
    public record Lookup(@Nullable QueryRecord record, boolean waiting) {}

    private record EventPage(List<Event> events) {}

    private final Context context;
    private final Dispatcher dispatcher;
    private final LeaseKeeper keeper;
    private final SpeedKeeper speeds;
    private final boolean followSpeeds;
    private final HolderNames holders;
    private final Homes homes = new Homes(path -> request("GET", path, null, Home.class));
    private final AtomicBoolean closed = new AtomicBoolean();

    private TollgateClient(Context context, ClientOptions options) {
        this.context = context;
        dispatcher = new Dispatcher(context, options);
        Alarms alarms = new Alarms(LOOPS);
        keeper = new LeaseKeeper(dispatcher, alarms);
        speeds = new SpeedKeeper(dispatcher, alarms);
        followSpeeds = options.followSpeeds();
        holders = new HolderNames(followSpeeds);
        if (followSpeeds) {
            LOOPS.setPeriodic(SpeedKeeper.PERIOD_MS, timer -> speeds.tick());
        }
    }

    /** Connections are made when calls need them. */
    public static TollgateClient connect(ClientOptions options) {
        CompletableFuture<TollgateClient> client = new CompletableFuture<>();
        LOOPS.deployVerticle(context -> Future.succeededFuture(client.complete(new TollgateClient(context, options))))
                .onFailure(client::completeExceptionally);
        return BlockingClient.await(client);
    }

    public BlockingClient blocking() {
        return new BlockingClient(this);
    }

    /**
     * Submits the query and, if it is admitted, keeps its lease until the reservation is ended. Of all the calls with
     * one ID, in any process, at most one may run. A call that repeats an unanswered one counts as that call.
     */
    public CompletableFuture<Reservation> reserve(Query query) {
        requireFollowed(query);
        if (Holder.isNamed(query)) {
            return reserve(query, Holder.unnamed(query), () -> {});
        }
        String holder = holders.take(query.id());
        return reserve(Holder.named(query, holder), query, () -> holders.keepForRetry(query.id(), holder));
    }

    /** As {@link #reserve}, but every caller with this ID and query is told that it may run. */
    public CompletableFuture<Reservation> reserveShared(Query query) {
        requireFollowed(query);
        Call submit = Call.submit(query);
        return kept(start(submit).thenCompose(reply -> withFreshLease(query, reply, submit)));
    }

    /** Takes over the lease of a query that was admitted earlier, as after a restart. It may have ended. */
    public CompletableFuture<Reservation> resume(String id) {
        return kept(renewed(id, null));
    }

    /** An ID that no query has had: the prefix, a random tag, and the site with a home that answers. */
    public CompletableFuture<String> newId(String prefix, String site) {
        return idSuffix(site).thenApply(suffix -> prefix + Tags.fresh() + suffix);
    }

    /** How a new ID of that site should end, for a caller that makes its own keys. */
    public CompletableFuture<String> idSuffix(String site) {
        return homes.suffixOf(site);
    }

    /** Asks for a decision. The caller renews and ends an admission itself. */
    public CompletableFuture<QueryRecord> submit(Query query) {
        return start(Call.submit(query)).thenApply(reply -> body(reply, QueryRecord.class));
    }

    public CompletableFuture<Lookup> get(String id) {
        return start(Call.about(Op.GET, id, null))
                .thenApply(reply -> reply.status() == 404 || reply.status() == 202
                        ? new Lookup(null, reply.status() == 202)
                        : new Lookup(body(reply, QueryRecord.class), false));
    }

    /** If the lease has ended, the record says so. */
    public CompletableFuture<QueryRecord> renew(String id) {
        return start(Call.about(Op.RENEW, id, null)).thenApply(TollgateClient::recordOf);
    }

    public CompletableFuture<QueryRecord> complete(String id, @Nullable Actual actual) {
        return start(Call.about(Op.COMPLETE, id, actual)).thenApply(TollgateClient::recordOf);
    }

    public CompletableFuture<QueryRecord> cancel(String id) {
        return start(Call.about(Op.CANCEL, id, null)).thenApply(TollgateClient::recordOf);
    }

    /** What would be decided now. Nothing is recorded or reserved. */
    public CompletableFuture<Decision> quote(Query query) {
        return request("POST", "/v1/quote", query, Decision.class);
    }

    public CompletableFuture<CapacityView> capacity() {
        return request("GET", "/v1/capacity", null, CapacityView.class);
    }

    public CompletableFuture<TopologyView> topology() {
        return request("GET", "/v1/topology", null, TopologyView.class);
    }

    /** The next page of a cell's history, which is empty at the end. */
    public CompletableFuture<List<Event>> events(String cell, long after) {
        return events(cell, after, EVENTS_PER_PAGE);
    }

    public CompletableFuture<List<Event>> events(String cell, long after, int limit) {
        String path = "/v1/events?cell=" + URLEncoder.encode(cell, StandardCharsets.UTF_8) + "&after=" + after
                + "&limit=" + limit;
        return request("GET", path, null, EventPage.class).thenApply(EventPage::events);
    }

    /** Any other request that is safe to repeat, and whose answer is 200 with JSON. */
    public <T> CompletableFuture<T> request(String method, String path, @Nullable Object body, Class<T> replyType) {
        HttpRequest request = new HttpRequest(method, path, body == null ? new byte[0] : Json.bytes(body));
        return start(Call.document(request, replyType)).thenApply(reply -> body(reply, replyType));
    }

    /** Open calls fail, and reservations that are still held are lost. */
    @Override
    public void close() {
        if (closed.getAndSet(true)) {
            return;
        }
        CompletableFuture<Boolean> stopped = new CompletableFuture<>();
        context.runOnContext(turn -> {
            keeper.close();
            dispatcher.close();
            LOOPS.undeploy(context.deploymentID());
            stopped.complete(true);
        });
        if (!Context.isOnEventLoopThread()) {
            stopped.join();
        }
    }

    private CompletableFuture<Reservation> reserve(Query named, Query unnamed, Runnable ifFailed) {
        Call submit = Call.submit(named);
        return kept(start(submit)
                .thenCompose(reply -> reply.status() == 409
                        // Without the holder's name, only a different query conflicts.
                        ? submit(unnamed).thenApply(record -> Reservation.ofAnother(this, record))
                        : withFreshLease(named, reply, submit))
                .whenComplete((reservation, fault) -> {
                    if (fault != null) {
                        ifFailed.run();
                    }
                }));
    }

    private void requireFollowed(Query query) {
        if (query.finishWithinS() != null && !followSpeeds) {
            throw new InvalidInputException("finish_within_s", "lets the query be slowed. " + FOLLOW_SPEEDS);
        }
    }

    /** A promise counts from when it was asked for, so little may be left of it after a long wait. */
    private CompletableFuture<Reservation> withFreshLease(Query query, Reply decided, Call submit) {
        Reservation reservation =
                new Reservation(this, body(decided, QueryRecord.class), submit.sentUs, submit.startedUs);
        if (!reservation.kept() || reservation.remaining().toMillis() > query.leaseS() * 500) {
            return CompletableFuture.completedFuture(reservation);
        }
        return renewed(query.id(), submit.startedUs);
    }

    private CompletableFuture<Reservation> renewed(String id, @Nullable Long submittedUs) {
        Call renew = Call.about(Op.RENEW, id, null);
        return start(renew).thenApply(reply -> new Reservation(this, recordOf(reply), renew.sentUs, submittedUs));
    }

    private CompletableFuture<Reservation> kept(CompletableFuture<Reservation> decided) {
        CompletableFuture<Reservation> result = new CompletableFuture<>();
        var unused =
                decided.whenCompleteAsync((reservation, fault) -> handOver(reservation, fault, result), this::onLoop);
        return result;
    }

    private void handOver(Reservation reservation, @Nullable Throwable fault, CompletableFuture<Reservation> caller) {
        if (fault != null) {
            caller.completeExceptionally(fault);
            return;
        }
        if (!followSpeeds && reservation.kept() && reservation.placement().floor() < 1) {
            // At full speed it would use what is not its own.
            String why = reservation.id()
                    + " has a deadline, perhaps its tenant's default_deadline, so only part of its speed was reserved. "
                    + FOLLOW_SPEEDS;
            var unused = reservation
                    .cancel()
                    .whenComplete(
                            (record, failure) -> caller.completeExceptionally(new TollgateException(400, why, null)));
            return;
        }
        keeper.keep(reservation);
        speeds.follow(reservation);
        if (!caller.complete(reservation)) {
            // The caller has cancelled the future, so nobody else would end the reservation.
            var unused = reservation.cancel();
        }
    }

    void onLoop(Runnable task) {
        context.runOnContext(turn -> task.run());
    }

    private CompletableFuture<Reply> start(Call call) {
        onLoop(() -> dispatcher.start(call));
        return call.answer;
    }

    private static QueryRecord recordOf(Reply reply) {
        QueryRecord record = reply.record();
        return record != null ? record : body(reply, QueryRecord.class);
    }

    private static <T> T body(Reply reply, Class<T> type) {
        if (reply.status() != 200) {
            throw reply.refusal();
        }
        return type.cast(requireNonNull(reply.body()));
    }
}
