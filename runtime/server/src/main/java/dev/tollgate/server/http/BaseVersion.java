package dev.tollgate.server.http;

import java.util.concurrent.CompletableFuture;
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

    void require(long inForce) {
        if (version != null && version != inForce) {
            throw new HttpRefusal(
                    409, field, "is " + version + ", but version " + inForce + " is in force. Read it, and edit that.");
        }
    }

    /**
     * Call it after reading the version in force, and before changing that. A change that states no version takes that one
     * as its base, which is right only if its caller was still waiting. One that has left may have made later changes.
     */
    CompletableFuture<Void> confirm(HttpExchange exchange) {
        if (version != null) {
            return CompletableFuture.completedFuture(null);
        }
        return exchange.visit().isStillAwaited().thenAccept(awaited -> {
            if (!awaited) {
                throw new HttpRefusal(408, "", "The caller has left, so nothing was changed.");
            }
        });
    }
}
