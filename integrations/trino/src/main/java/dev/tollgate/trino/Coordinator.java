package dev.tollgate.trino;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What the router needs of a Trino cluster. */
interface Coordinator {
    /** One of its queries. The trace token is empty if it has none, and only then is its SQL given. */
    record Listed(String queryId, String user, String traceToken, String state, Duration age, String sql) {
        boolean ended() {
            return state.equals("FINISHED") || state.equals("FAILED");
        }
    }

    /** The tables and views that a view reads at any depth, and the texts of it and of those views. */
    record Behind(Set<String> tables, Set<String> viewTexts) {
        static final Behind NOTHING = new Behind(Set.of(), Set.of());

        /** Whether the name is no view's, but stands for a table of another catalog. */
        boolean isRedirect() {
            return !tables.isEmpty() && viewTexts.isEmpty();
        }
    }

    /** Nothing listens at its address, so no query runs there. */
    final class NotRunning extends RuntimeException {
        private static final long serialVersionUID = 1;

        NotRunning(String message) {
            super(message, null, false, false);
        }
    }

    /** Fails if it does not get the whole list. Trino keeps ended queries for a while, and they can be many. */
    CompletableFuture<List<Listed>> queries(boolean endedToo);

    /** It may fail, so the caller repeats it while the query is listed. */
    void kill(String queryId, String why);

    /** The ID of the transaction that the query began. Fails if it began none. */
    CompletableFuture<String> transactionStartedBy(String queryId);

    /** Whether the router may view and kill that user's queries. Trino silently leaves any others out of its list. */
    CompletableFuture<Boolean> shows(String user);

    /** Nothing is behind a table, or a name that the cluster lacks. */
    CompletableFuture<Behind> behind(String name);

    /** As {@link #behind}, but nothing is behind a view either, so it may be broken. */
    CompletableFuture<Behind> redirect(String name);

    /**
     * All that Trino reads when that statement's user, in its roles, selects from the name. That includes what row filters
     * and column masks read, and their texts count as views'. Fails if the cluster does not tell.
     */
    CompletableFuture<Behind> readFor(Statement statement, String name);

    /** Runs a query that needs nothing but a worker. Fails if that has not ended in a minute. */
    CompletableFuture<?> runTrivialQuery();
}
