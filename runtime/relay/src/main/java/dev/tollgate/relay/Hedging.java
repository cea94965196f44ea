package dev.tollgate.relay;

import dev.tollgate.relay.hop.ReadRefusal;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Asks one of several nodes, and the next as well if that one fails or is slow. The first answer wins, and its node is
 * asked first from then on. So a frozen node ends no read whose lease is being renewed, and hides no cancellation.
 */
final class Hedging {
    /** Above a read of a far cell's log, and well within the second in which a cancelled read is to stop. */
    private static final long PATIENCE_MS = 400;

    private final Vertx vertx;
    private final List<String> urls;
    private final long patienceMs;
    private volatile int lastToAnswer;

    Hedging(Vertx vertx, List<String> urls) {
        this(vertx, urls, PATIENCE_MS);
    }

    Hedging(Vertx vertx, List<String> urls, long patienceMs) {
        this.patienceMs = patienceMs;
        this.vertx = vertx;
        this.urls = urls;
    }

    /** A {@link ReadRefusal} is an answer too. Any other failure counts only once every node has failed. */
    <T> Future<T> ask(Function<String, Future<T>> call) {
        Question<T> question = new Question<>(call);
        question.askNode(0);
        return question.answer.future();
    }

    private final class Question<T> {
        final Function<String, Future<T>> call;
        final Promise<T> answer = Promise.promise();
        final int first = lastToAnswer;
        final AtomicBoolean answered = new AtomicBoolean();
        final AtomicInteger failures = new AtomicInteger();

        Question(Function<String, Future<T>> call) {
            this.call = call;
        }

        void askNode(int turn) {
            int node = (first + turn) % urls.size();
            AtomicBoolean passedOn = new AtomicBoolean(turn + 1 == urls.size());
            Runnable passOn = () -> {
                if (!answered.get() && !passedOn.getAndSet(true)) {
                    askNode(turn + 1);
                }
            };
            long timer = vertx.setTimer(patienceMs, id -> passOn.run());
            var unused = call.apply(urls.get(node)).onComplete(reply -> {
                vertx.cancelTimer(timer);
                if (reply.succeeded() || reply.cause() instanceof ReadRefusal) {
                    if (!answered.getAndSet(true)) {
                        lastToAnswer = node;
                        answer.handle(reply);
                    }
                } else if (failures.incrementAndGet() == urls.size()) {
                    answer.fail(reply.cause());
                } else {
                    passOn.run();
                }
            });
        }
    }
}
