package dev.tollgate.client;

import dev.tollgate.formats.Json;
import dev.tollgate.model.Actual;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Home;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.TopologyView;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous client. Any thread may call it. A call is retried under the same ID, at other nodes if need be,
 * until it has an answer or its patience is spent; it then fails with a {@link TollgateException}. Futures complete on
 * the thread that also renews the leases, so whatever blocks belongs in a stage with an executor of its own.
 */
public final class TollgateClient implements AutoCloseable {

    private static final int EVENTS_PER_PAGE = 5000;

    /** After this a release is left to the lease's expiry, so that an outage does not hold up a program's end. */
    private static final long LONGEST_CLOSE_US = 5_000_000;

    /**
     * What a read found.
     *
     * @param record null if the ID has no decision
     * @param waiting whether a query with this ID waits for one
     */
    public record Lookup(@Nullable QueryRecord record, boolean waiting) {}

    private record EventPage(List<Event> events) {}

    final Loop loop;
    final Holders holders;
    final boolean cancelsStopped;
    private final Dispatcher dispatcher;
    private final Homes homes;
    private final AtomicBoolean closed = new AtomicBoolean();
    private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

    TollgateClient(Loop loop, Transport transport, ClientOptions options) {
        this.loop = loop;
        cancelsStopped = options.cancelStopped();
        dispatcher = new Dispatcher(loop, transport, options);
        holders = new Holders(this, dispatcher, options);
        homes = new Homes(loop::micros, path -> request("GET", path, null, Home.class));
    }

    /** Connections are made when calls need them. */
    public static TollgateClient connect(ClientOptions options) {
        return VertxLoop.start(loop ->
                new TollgateClient(loop, new HttpTransport(loop.context().owner(), options), options));
    }

    public BlockingClient blocking() {
        return new BlockingClient(this);
    }

    /**
     * Submits the query and, if it is admitted, keeps its lease until the reservation is ended. Of all the calls with
     * one ID, in any process, at most one may run. A call that repeats an unanswered one counts as that call. Cancelling
     * the future withdraws the query.
     */
    public CompletableFuture<Reservation> reserve(Query query) {
        return holders.reserve(query, null, holders.handout(decided -> {}));
    }

    /** As {@link #reserve}, but every caller with this ID and query is told that it may run. */
    public CompletableFuture<Reservation> reserveShared(Query query) {
        return holders.reserveShared(query);
    }

    /**
     * Takes over a query that was submitted earlier, as after a restart. It waits for the query's decision, and until
     * whatever was promised to an earlier holder has run out. That holder loses its lease. The query may have ended.
     */
    public CompletableFuture<Reservation> resume(String id) {
        return holders.resume(id);
    }

    /** Keeps the lease of work that is already running, beside any other caller that shares it. It may have ended. */
    public CompletableFuture<Reservation> resumeShared(String id) {
        return holders.resumeShared(id);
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
        return dispatcher.ask(Call.submit(query)).thenApply(reply -> reply.body(QueryRecord.class));
    }

    public CompletableFuture<Lookup> get(String id) {
        return dispatcher
                .ask(Call.about(Op.GET, id))
                .thenApply(reply -> reply.status() == 404 || reply.status() == 202
                        ? new Lookup(null, reply.status() == 202)
                        : new Lookup(reply.body(QueryRecord.class), false));
    }

    /** If the lease has ended, the record says so. */
    public CompletableFuture<QueryRecord> renew(String id) {
        return dispatcher.ask(Call.about(Op.RENEW, id)).thenApply(Reply::anyRecord);
    }

    /** Ends the lease, whoever holds it. A holder that has a name keeps its room until it has stopped. */
    public CompletableFuture<QueryRecord> complete(String id, @Nullable Actual actual) {
        return end(Op.COMPLETE, id, actual);
    }

    /** Likewise. */
    public CompletableFuture<QueryRecord> cancel(String id) {
        return end(Op.CANCEL, id, null);
    }

    /** Says that this holder has stopped, so its room is free at once. {@link Holder#NO_NAME} passes for any label. */
    public CompletableFuture<QueryRecord> completeAs(String holder, String id, @Nullable Actual actual) {
        return endAs(holder, Op.COMPLETE, id, actual);
    }

    /** Likewise. */
    public CompletableFuture<QueryRecord> cancelAs(String holder, String id) {
        return endAs(holder, Op.CANCEL, id, null);
    }

    /** Ends nothing that another holder has resumed, however late it arrives. The name is null for a shared query. */
    CompletableFuture<QueryRecord> endAs(@Nullable String holder, Op op, String id, @Nullable Actual actual) {
        return dispatcher
                .ask(Call.ending(op, id, actual, holder == null ? Holder.NO_NAME : holder))
                .thenApply(Reply::anyRecord);
    }

    private CompletableFuture<QueryRecord> end(Op op, String id, @Nullable Actual actual) {
        return dispatcher.ask(Call.ending(op, id, actual, null)).thenApply(Reply::anyRecord);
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
        return dispatcher.ask(Call.document(request, replyType)).thenApply(reply -> reply.body(replyType));
    }

    /**
     * Reservations that are still held are lost and cancelled, and those that are undecided withdrawn. It waits a few
     * seconds for that, and then all open calls fail. {@link Reservation#abandon} first what should outlive the client.
     */
    @Override
    public void close() {
        if (!closed.getAndSet(true)) {
            loop.execute(() -> {
                loop.after(LONGEST_CLOSE_US, this::stop);
                var unused = holders.close().thenRunAsync(this::stop, loop);
            });
        }
        if (loop.mayBlock()) {
            boolean interrupted = Thread.interrupted();
            loop.await(stopped.copy());
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void stop() {
        if (!stopped.isDone()) {
            dispatcher.close();
            loop.close();
            stopped.complete(true);
        }
    }
}
