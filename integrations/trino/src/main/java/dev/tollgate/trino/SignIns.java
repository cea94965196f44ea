package dev.tollgate.trino;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The gateway asks the router before Trino checks credentials, and an admission takes a turn and a bill that nothing gives
 * back. So the router first has Trino check them.
 */
final class SignIns {
    private static final Duration KEPT = Duration.ofSeconds(10);
    private static final int MAX_KEPT = 10_000;
    private static final int CHECKS_AT_ONCE = 12;
    private static final Logger LOG = LoggerFactory.getLogger(SignIns.class);

    private record Check(long askedNanos, CompletableFuture<Boolean> refused) {}

    /** Trino can check only so many, so a flood must not come before others here either. */
    final StartGate turns;

    private final Function<String, Coordinator> coordinators;
    private final LongSupplier nanos;
    private final Map<String, Check> oldestFirst = new LinkedHashMap<>();
    private final Set<String> misjudgedUsers = new LinkedHashSet<>();

    SignIns(Function<String, Coordinator> coordinators, LongSupplier nanos) {
        this.coordinators = coordinators;
        this.nanos = nanos;
        turns = new StartGate(List.of("any"), nanos);
    }

    /** As the other form, once the post's turn has come. Fails with {@link StartGate.Crowded} if it does not come. */
    CompletableFuture<Boolean> allRefuse(
            StartGate.Sender sender, String ticket, String transaction, Analyst analyst, List<String> sites) {
        if (sites.stream().anyMatch(site -> usableCheck(site, analyst) != null)) {
            return allRefuse(sender.user(), analyst, sites);
        }
        return turns.enter(StartGate.SHARE / CHECKS_AT_ONCE, sender, ticket, transaction, Duration.ZERO)
                .thenCompose(turn -> {
                    CompletableFuture<Boolean> verdict = allRefuse(sender.user(), analyst, sites);
                    boolean asksTrino = !verdict.isDone();
                    return verdict.whenComplete((refused, fault) -> {
                        if (fault == null && !refused) {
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

    /**
     * Whether none of the clusters takes the credentials. They are asked in turn, since each refusal may count towards
     * locking an account. Fails if that depends on a cluster that does not answer.
     */
    private CompletableFuture<Boolean> allRefuse(String user, Analyst analyst, List<String> sites) {
        if (isMisjudged(user) || sites.isEmpty()) {
            return CompletableFuture.completedFuture(sites.isEmpty());
        }
        CompletableFuture<Boolean> first = refuses(sites.get(0), analyst);
        return first.exceptionally(silent -> true)
                .thenCompose(goOn -> goOn ? allRefuse(user, analyst, sites.subList(1, sites.size())) : first)
                .thenCompose(restRefuse -> restRefuse ? first : CompletableFuture.completedFuture(false));
    }

    /** Trino took from the gateway what it had refused from the router, as it does if it trusts the gateway's certificate. */
    synchronized void misjudged(String user) {
        if (misjudgedUsers.add(user)) {
            LOG.warn(
                    "Trino lets {} in only through the gateway, so that user's credentials are no longer checked",
                    user);
        }
        if (misjudgedUsers.size() > MAX_KEPT) {
            misjudgedUsers.remove(misjudgedUsers.iterator().next());
        }
    }

    private synchronized boolean isMisjudged(String user) {
        return misjudgedUsers.contains(user);
    }

    private synchronized @Nullable Check usableCheck(String site, Analyst analyst) {
        long nowNanos = nanos.getAsLong();
        var checks = oldestFirst.values().iterator();
        while (checks.hasNext()
                && (nowNanos - checks.next().askedNanos > KEPT.toNanos() || oldestFirst.size() > MAX_KEPT)) {
            checks.remove();
        }
        Check check = oldestFirst.get(site + analyst.digest());
        // A refusal is not kept, since it may come from a brief fault of the directory.
        return check == null
                        || (check.refused.isDone()
                                && check.refused.exceptionally(silent -> true).join())
                ? null
                : check;
    }

    private synchronized CompletableFuture<Boolean> refuses(String site, Analyst analyst) {
        Check check = usableCheck(site, analyst);
        if (check == null) {
            String key = site + analyst.digest();
            check = new Check(nanos.getAsLong(), ask(site, analyst));
            oldestFirst.remove(key);
            oldestFirst.put(key, check);
        }
        return check.refused;
    }

    private CompletableFuture<Boolean> ask(String site, Analyst analyst) {
        return coordinators.apply(site).refuses(analyst).exceptionally(fault -> {
            throw new RoutingRefusal("The cluster at " + site + " did not check your credentials. Try again.");
        });
    }
}
