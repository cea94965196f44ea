package dev.tollgate.spark.plan;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.spark.util.ThreadUtils;

/**
 * Where one folder's path leads. A lost site's mount can hang for good, and must not hold up statements that do not read it.
 * So another thread asks, one question at a time, and the last answer stands in for a late one.
 */
final class Root {
    private static final long PATIENCE_S = 5;
    private static final Executor ASKERS = ThreadUtils.newDaemonCachedThreadPool("tollgate-roots");

    record Lookup(CompletableFuture<String> answer, CompletableFuture<String> inTime) {
        String path() {
            String orLast = inTime.join();
            return answer.getNow(orLast);
        }

        boolean isLate() {
            inTime.join();
            return !answer.isDone();
        }
    }

    private final Supplier<String> resolve;
    private Lookup last;

    Root(String path, Supplier<String> resolve) {
        this.resolve = resolve;
        last = new Lookup(CompletableFuture.completedFuture(path), CompletableFuture.completedFuture(path));
    }

    synchronized Lookup lookUp() {
        if (last.answer.isDone()) {
            String known = last.answer.join();
            var answer = CompletableFuture.supplyAsync(resolve, ASKERS).exceptionally(deadMount -> known);
            last = new Lookup(answer, answer.copy().completeOnTimeout(known, PATIENCE_S, TimeUnit.SECONDS));
        }
        return last;
    }
}
