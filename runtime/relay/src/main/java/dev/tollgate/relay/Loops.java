package dev.tollgate.relay;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;

/** Readers on several event loops share the cluster's answers. */
final class Loops {
    private Loops() {}

    static <T> Future<T> onThisOne(Vertx vertx, Future<T> shared) {
        Context loop = vertx.getOrCreateContext();
        Promise<T> own = Promise.promise();
        shared.onComplete(result -> loop.runOnContext(now -> own.handle(result)));
        return own.future();
    }
}
