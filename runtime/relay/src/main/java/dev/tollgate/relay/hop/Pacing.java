package dev.tollgate.relay.hop;

import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.RequestOptions;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** How a node paces what it sends. A relay is the only sender on its links, and shares them out. A worker is one of several. */
interface Pacing {
    /** For a flow that leaves this stop. */
    Throttle throttle(ReadRoute route);

    /** For one of that flow's reads, which lasts until {@code over}. */
    default Throttle forRead(Throttle flow, HttpServerRequest request, ReadRoute route, Future<Void> over) {
        return flow;
    }

    /** A request is about to go to the stop that the route is at, for a read that lasts until {@code over}. */
    default Intake fetching(ReadRoute upstream, RequestOptions request, Future<Void> over) {
        return Intake.PLAIN;
    }

    /** Any request from the stop after this one. One that is only a {@link LinkReport} has no route. */
    default void hear(HttpServerRequest request, @Nullable ReadRoute route) {}

    /** Each flow keeps under the rate in its route. Its {@link Origin} may go slower, by releasing its bytes later. */
    static Pacing fixed(Vertx vertx) {
        return route -> new Throttle() {
            private final Pacer pacer = new Pacer(route.here().bytesPerS());

            @Override
            public int chunkBytes() {
                return pacer.chunkBytes();
            }

            @Override
            public void ask(int bytes, IntConsumer read) {
                long waitMs = (long) Math.ceil(1000 * pacer.take(bytes, System.nanoTime() / 1e9));
                if (waitMs > 0) {
                    vertx.setTimer(waitMs, timer -> read.accept(bytes));
                } else {
                    read.accept(bytes);
                }
            }
        };
    }
}
