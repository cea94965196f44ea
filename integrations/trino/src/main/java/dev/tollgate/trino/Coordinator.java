package dev.tollgate.trino;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What the router needs of a Trino cluster. */
interface Coordinator {
    /** One of its queries. The trace token is empty if it has none. */
    record Listed(String queryId, String user, String traceToken, boolean ended) {}

    /** Fails if it does not get the whole list. Trino keeps ended queries for a while, and they can be many. */
    CompletableFuture<List<Listed>> queries(boolean endedToo);

    /** It may fail, so the caller repeats it while the query is listed. */
    void kill(String queryId, String why);
}
