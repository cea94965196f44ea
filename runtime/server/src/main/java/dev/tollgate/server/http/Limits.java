package dev.tollgate.server.http;

/** The bounds of the HTTP interface, at each node. */
final class Limits {
    static final int QUERY_BYTES = 1 << 20;
    static final int LARGE_BODY_BYTES = 16 << 20;
    /** Holds as many of the longest IDs as a round may add and drop. */
    static final int GROUP_ROUND_BYTES = 2 << 20;

    static final int BATCH_OPS = 10_000;
    static final int PAGE_EVENTS = 10_000;
    static final int DEFAULT_PAGE_EVENTS = 1000;
    static final int PAGE_USAGE_ROWS = 10_000;
    static final int PAGE_QUERIES = 1000;
    static final int DEFAULT_PAGE_QUERIES = 100;

    static final int DEFAULT_TIMEOUT_S = 10;
    static final int LONGEST_TIMEOUT_S = 300;
    static final int IDLE_CONNECTION_S = 2 * LONGEST_TIMEOUT_S;
    static final long BODY_ARRIVAL_MS = 30_000;
    static final long ANSWER_DEPARTURE_MS = 60_000;

    /** Of each kind in {@link OpenRequests}, for a tenant that is alone. */
    static final int OPEN_OPS = 50_000;

    /** Without tokens all tenants are one caller, so ordinary queries have room that wide ones cannot fill. */
    static final int TINY_BODY_BYTES = 4 << 10;

    /** Bodies up to this size do not compete with larger ones for memory. */
    static final int SMALL_BODY_BYTES = 256 << 10;

    /** Of large bodies at once, as much again of small ones, and half of it each of tiny ones and of those about leases. A parsed body takes several times its size. */
    static final int OPEN_BODY_BYTES = (int)
            Math.max(LARGE_BODY_BYTES, Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 16));

    /** About the size of a 429. Each op of a batch counts this much beside the body, and no shorter answer is refused. */
    static final int REFUSAL_BYTES = 256;

    /** Answers up to this size do not compete with longer ones for memory. */
    static final int SHORT_ANSWER_BYTES = 4 << 10;

    /** Of each kind of answer in {@link Room.Kinds}. */
    static final int UNSENT_BYTES = 32 << 20;

    private Limits() {}
}
