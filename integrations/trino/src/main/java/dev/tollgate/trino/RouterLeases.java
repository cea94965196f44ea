package dev.tollgate.trino;

import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryList;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the router needs of Tollgate. */
interface RouterLeases {
    /** A decision, whose lease is renewed until it is abandoned or lost. */
    interface Held {
        Decision decision();

        /** How long the query may run if no further renewal succeeds. */
        Duration remaining();

        /** The sites and links that did not answer Tollgate when it last said. */
        List<String> down();

        /** Asks, without renewing, whether the lease has ended, and what is down. */
        void check();

        void abandon();

        /** Completes, with the reason, if the query is preemptible and has lost its spare. Its lease is then being cancelled. */
        CompletableFuture<String> preemption();
    }

    /** They may be a minute old. */
    CompletableFuture<Capacities> capacities();

    /** How a new ID of that site should end, so that a living cell decides it. */
    CompletableFuture<String> idSuffix(String site);

    CompletableFuture<Held> reserve(Query query);

    CompletableFuture<Held> resume(String id);

    /** A page of all running queries, of any engine. The cursor is null for the first. */
    CompletableFuture<QueryList> running(@Nullable String cursor);

    CompletableFuture<Query> query(String id);

    /** How many completions and cancellations have failed, each of which may have left a lease held. */
    long failures();

    void complete(String id, @Nullable Actual actual);

    void cancel(String id);
}
