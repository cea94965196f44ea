package dev.tollgate.server.http;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The version of the topology that a change was worked out from. A proxy or a paused node can deliver a request at any
 * later time, and only this version tells such a copy from a deliberate revert. So every change must state one.
 *
 * @param field where the request states it
 */
record BaseVersion(String field, long version) {
    static final String PARAMETER = "base_version";

    /** The parameter overrides the version that the body's topology was saved at. */
    static BaseVersion statedIn(HttpExchange exchange, String bodyField, Supplier<@Nullable Long> savedAt) {
        long inQuery = exchange.count(PARAMETER, -1);
        if (inQuery >= 0) {
            return new BaseVersion(PARAMETER, inQuery);
        }
        Long inBody = savedAt.get();
        if (inBody == null) {
            throw new HttpRefusal(
                    428,
                    PARAMETER,
                    "is missing, so a late copy of this request could undo a later change."
                            + " Add ?base_version=N, where N is the version in GET /v1/topology.");
        }
        return new BaseVersion(bodyField, inBody);
    }

    void require(long inForce) {
        if (version != inForce) {
            throw new HttpRefusal(
                    409, field, "is " + version + ", but version " + inForce + " is in force. Read it, and edit that.");
        }
    }
}
