package dev.tollgate.relay;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;

/** Runs a few of each caller's calls at once, so that one caller's slow calls hold up nobody else's. */
final class Turns {
    private static final int MOST_WAITING = 4096;

    private static final class Caller {
        final Queue<Promise<Void>> waiting = new ArrayDeque<>();
        int running;
    }

    private final Vertx vertx;
    private final int atOnce;
    private final Map<String, Caller> callers = new HashMap<>();

    Turns(Vertx vertx, int atOnce) {
        this.vertx = vertx;
        this.atOnce = atOnce;
    }

    <T> Future<T> run(String caller, Supplier<Future<T>> call) {
        return await(caller)
                .compose(turn ->
                        Future.succeededFuture().compose(nothing -> call.get()).andThen(done -> pass(caller)));
    }

    private synchronized Future<Void> await(String name) {
        Caller caller = callers.computeIfAbsent(name, absent -> new Caller());
        if (caller.running < atOnce) {
            caller.running++;
            return Future.succeededFuture();
        }
        if (caller.waiting.size() >= MOST_WAITING) {
            return Future.failedFuture("too many of this token's queries wait for it");
        }
        Promise<Void> turn = Promise.promise();
        caller.waiting.add(turn);
        return turn.future();
    }

    private synchronized void pass(String name) {
        callers.computeIfPresent(name, (same, caller) -> {
            Promise<Void> next = caller.waiting.poll();
            if (next != null) {
                vertx.runOnContext(now -> next.complete());
            } else {
                caller.running--;
            }
            return caller.running == 0 ? null : caller;
        });
    }
}
