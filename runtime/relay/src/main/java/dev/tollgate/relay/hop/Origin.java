package dev.tollgate.relay.hop;

import io.vertx.core.Future;

/** Where the bytes lie, at the first stop of a route. */
@FunctionalInterface
public interface Origin {
    /** Fails with a {@link ReadRefusal} if it will not serve them. */
    Future<Content> open(Read read);
}
