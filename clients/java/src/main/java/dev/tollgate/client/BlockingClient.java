package dev.tollgate.client;

import dev.tollgate.model.Actual;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import io.vertx.core.Context;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** The calls of {@link TollgateClient}, each waiting for its answer or throwing a {@link TollgateException}. */
public final class BlockingClient implements AutoCloseable {
    private final TollgateClient client;

    BlockingClient(TollgateClient client) {
        this.client = client;
    }

    /** Waits for any of a client's futures. An interrupt cancels the future, and stays set. */
    public static <T> T await(CompletableFuture<T> future) {
        if (!future.isDone() && Context.isOnEventLoopThread()) {
            throw new IllegalStateException("Waiting on an event loop would stop the renewals. Use another thread.");
        }
        try {
            return future.get();
        } catch (ExecutionException failed) {
            throw failed.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(failed);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            if (!future.cancel(false)) {
                return future.join();
            }
            throw TollgateException.unanswered("Interrupted before the answer came.");
        }
    }

    public Reservation reserve(Query query) {
        return client.loop.await(client.reserve(query));
    }

    public String newId(String prefix, String site) {
        return client.loop.await(client.newId(prefix, site));
    }

    public Reservation resume(String id) {
        return client.loop.await(client.resume(id));
    }

    public QueryRecord submit(Query query) {
        return client.loop.await(client.submit(query));
    }

    public TollgateClient.Lookup get(String id) {
        return client.loop.await(client.get(id));
    }

    public QueryRecord renew(String id) {
        return client.loop.await(client.renew(id));
    }

    public QueryRecord complete(String id, @Nullable Actual actual) {
        return client.loop.await(client.complete(id, actual));
    }

    public QueryRecord cancel(String id) {
        return client.loop.await(client.cancel(id));
    }

    public QueryRecord completeAs(String holder, String id, @Nullable Actual actual) {
        return client.loop.await(client.completeAs(holder, id, actual));
    }

    public QueryRecord cancelAs(String holder, String id) {
        return client.loop.await(client.cancelAs(holder, id));
    }

    public Decision quote(Query query) {
        return client.loop.await(client.quote(query));
    }

    public CapacityView capacity() {
        return client.loop.await(client.capacity());
    }

    public List<Event> events(String cell, long after) {
        return client.loop.await(client.events(cell, after));
    }

    @Override
    public void close() {
        client.close();
    }
}
