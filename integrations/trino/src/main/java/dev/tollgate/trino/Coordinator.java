package dev.tollgate.trino;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the router needs of a Trino cluster. */
interface Coordinator {
    /**
     * One of its queries. The trace token is empty if it has none, and only then is its SQL given.
     *
     * @param maxRunTime its session's own limit, or null if it has the cluster's
     */
    record Listed(
            String queryId,
            String user,
            String traceToken,
            String state,
            Duration age,
            String sql,
            @Nullable String maxRunTime) {
        boolean ended() {
            return isEnded(state);
        }

        static boolean isEnded(String state) {
            return state.equals("FINISHED") || state.equals("FAILED");
        }
    }

    /** What the coordinator says of itself: its {@code node.environment}, its {@code node.id} and its own address. */
    record Node(String environment, String id, String address) {}

    /** Nothing listens at its address, so no query runs there. */
    final class NotRunning extends RuntimeException {
        private static final long serialVersionUID = 1;

        NotRunning(String message) {
            super(message, null, false, false);
        }
    }

    /** Fails if it does not get the whole list. Trino keeps ended queries for a while, and they can be many. */
    CompletableFuture<List<Listed>> queries(boolean endedToo);

    /** Whether it has ended, or is forgotten. Fails if the router may not view it. */
    CompletableFuture<Boolean> hasEnded(String queryId);

    /** It may fail, so the caller repeats it while the query is listed. */
    void kill(String queryId, String why);

    /** The ID of the transaction that the query began. Fails if it began none. */
    CompletableFuture<String> transactionStartedBy(String queryId);

    /** Whether the router may view and kill that user's queries. Trino silently leaves any others out of its list. */
    CompletableFuture<Boolean> shows(String user);

    /** What Trino says when the router asks for its rules, as in {@link dev.tollgate.trino.plugin.Handshake}. */
    CompletableFuture<String> rulesInForce();

    CompletableFuture<Node> node();

    /** Whether it lets the analyst in, under the name that her credentials come with. Fails if they cannot be tried. */
    CompletableFuture<Boolean> takes(Analyst analyst);

    /** Whether Tollgate's rules there deny that table or view, or any table behind it. */
    CompletableFuture<Boolean> deniesReading(String name);

    /** Whether those rules keep a table that the whole statement would read to other sites. It is only analyzed. */
    CompletableFuture<Boolean> deniesRunning(Statement statement, Analyst analyst);

    /** Its {@code query.max-run-time}, by a query that needs nothing but a worker. Fails if that has not ended in a minute. */
    CompletableFuture<String> maxRunTime();
}
