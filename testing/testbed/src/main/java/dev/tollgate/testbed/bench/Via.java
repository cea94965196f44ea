package dev.tollgate.testbed.bench;

/** How the clients of a closed loop call the cluster. */
public enum Via {
    /** {@code POST /v1/batch}, with all of a client's open queries in one call. */
    BATCH(8000),
    /** One request for each query, on a connection of its own. */
    PUT(1024),
    /** The Java client's {@code reserve} and {@code complete}. */
    CLIENT(8000);

    /** The queries that all clients together keep open, unless the trial says otherwise. */
    final int usualWindow;

    Via(int usualWindow) {
        this.usualWindow = usualWindow;
    }
}
