package dev.tollgate.trino;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The gateway asks the router before Trino checks credentials, and an admission takes a turn and a bill that nothing gives
 * back. So the router first has Trino check them, and admits a post only at clusters that took them.
 */
final class SignIns {
    private static final Duration KEPT = Duration.ofSeconds(10);
    private static final int MAX_KEPT = 10_000;
    private static final int CHECKS_AT_ONCE = 12;

    private record Check(long askedNanos, CompletableFuture<List<String>> takers) {}

    /** Trino can check only so many, so a flood must not come before others here either. */
    final StartGate turns;

    private final Function<String, Coordinator> coordinators;
    private final LongSupplier nanos;
    private final Map<String, Check> oldestFirst = new LinkedHashMap<>();

    SignIns(Function<String, Coordinator> coordinators, LongSupplier nanos) {
        this.coordinators = coordinators;
        this.nanos = nanos;
        turns = new StartGate(List.of("any"), nanos);
    }

    /**
     * The sites whose clusters take the credentials, or none if all refuse them. Fails if none takes them and one could not
     * be asked, and with {@link StartGate.Crowded} if the post's turn does not come.
     */
    CompletableFuture<List<String>> takersAmong(
            List<String> sites, Analyst analyst, StartGate.Sender sender, String ticket, String transaction) {
        String key = sites + analyst.digest();
        Check known = usableCheck(key);
        if (known != null) {
            return known.takers;
        }
        return turns.enter(StartGate.SHARE / CHECKS_AT_ONCE, sender, ticket, transaction, Duration.ZERO)
                .thenCompose(turn -> {
                    CompletableFuture<List<String>> verdict = check(key, sites, analyst).takers;
                    boolean asksTrino = !verdict.isDone();
                    return verdict.whenComplete((takers, fault) -> {
                        if (fault == null && !takers.isEmpty()) {
                            turn.started();
                        } else {
                            turn.neverStarted();
                        }
                        // Otherwise this runs within the call that gave the turn, and would recurse through the whole
                        // line.
                        if (asksTrino) {
                            turns.advance();
                        }
                    });
                });
    }

    private synchronized @Nullable Check usableCheck(String key) {
        long nowNanos = nanos.getAsLong();
        var checks = oldestFirst.values().iterator();
        while (checks.hasNext()
                && (nowNanos - checks.next().askedNanos > KEPT.toNanos() || oldestFirst.size() > MAX_KEPT)) {
            checks.remove();
        }
        Check check = oldestFirst.get(key);
        // A refusal by all is not kept, since it may come from a brief fault of the directory.
        return check == null
                        || (check.takers.isDone()
                                && check.takers
                                        .exceptionally(silent -> List.of())
                                        .join()
                                        .isEmpty())
                ? null
                : check;
    }

    private synchronized Check check(String key, List<String> sites, Analyst analyst) {
        Check check = usableCheck(key);
        if (check == null) {
            check = new Check(nanos.getAsLong(), askAll(sites, analyst));
            oldestFirst.remove(key);
            oldestFirst.put(key, check);
        }
        return check;
    }

    private CompletableFuture<List<String>> askAll(List<String> sites, Analyst analyst) {
        List<CompletableFuture<Boolean>> answers =
                sites.stream().map(site -> ask(site, analyst)).toList();
        CompletableFuture<Void> all = CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
        return all.exceptionally(silent -> null).thenCompose(done -> {
            List<String> takers = IntStream.range(0, sites.size())
                    .filter(each ->
                            answers.get(each).exceptionally(silent -> false).join())
                    .mapToObj(sites::get)
                    .toList();
            return takers.isEmpty() ? all.thenApply(refused -> takers) : CompletableFuture.completedFuture(takers);
        });
    }

    private CompletableFuture<Boolean> ask(String site, Analyst analyst) {
        return coordinators.apply(site).takes(analyst).exceptionally(fault -> {
            throw new RoutingRefusal("The cluster at " + site + " did not check your credentials. "
                    + (Faults.cause(fault) instanceof AnalystProbes.CannotTry why ? why.getMessage() : "Try again."));
        });
    }
}
