package dev.tollgate.server.http;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The version of the topology that a change was worked out from.
 *
 * @param field where the request states it
 * @param version null if it states none
 */
record BaseVersion(String field, @Nullable Long version) {
    static final String PARAMETER = "base_version";

    static BaseVersion inQueryOf(HttpExchange exchange) {
        long version = exchange.count(PARAMETER, -1);
        return new BaseVersion(PARAMETER, version < 0 ? null : version);
    }

    /** The parameter overrides the version that the body's topology was saved at. */
    BaseVersion or(String bodyField, Supplier<@Nullable Long> savedAt) {
        return version != null ? this : new BaseVersion(bodyField, savedAt.get());
    }

    /**
     * A proxy or a paused node can deliver a request at any later time, and only its version tells it from a new one.
     */
    long stated() {
        if (version == null) {
            throw new HttpRefusal(
                    428,
                    PARAMETER,
                    "is missing, so a late copy of this request could undo a later change. Add ?base_version=N, with the version of GET /v1/topology.");
        }
        return version;
    }

    void require(long inForce) {
        if (stated() != inForce) {
            throw new HttpRefusal(
                    409, field, "is " + version + ", but version " + inForce + " is in force. Read it, and edit that.");
        }
    }
}
