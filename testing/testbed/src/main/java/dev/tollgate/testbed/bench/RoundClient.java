package dev.tollgate.testbed.bench;

import java.io.IOException;

/** Submits queries, completes those that were admitted, and starts again. */
interface RoundClient {
    /** Returns once it holds nothing. */
    void runUntil(long endUs) throws IOException;

    /** Gives the audit whatever it has sent and got, and has not yet passed on. */
    void testify() throws IOException;
}
