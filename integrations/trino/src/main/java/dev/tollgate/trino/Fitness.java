package dev.tollgate.trino;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Asks the clusters which of them can run a statement. Each method fails with a {@link RoutingRefusal} if none can. */
record Fitness(Residency residency, Function<String, SiteWatch> watches) {
    /** Those that may be sent any statement at all. */
    CompletableFuture<List<String>> enforcingAmong(List<String> sites) {
        return passing(sites, site -> watches.apply(site).rules.require(residency));
    }

    /** One must show the user's queries, and end this one in time. One with no workers is left out, unless all are so. */
    CompletableFuture<List<String>> among(
            List<String> sites,
            Statement statement,
            StatementNames names,
            Analyst analyst,
            SessionProperties session,
            RunLimit limit) {
        List<String> manned = sites.stream()
                .filter(site -> !watches.apply(site).workers.missing())
                .toList();
        return passing(manned.isEmpty() ? sites : manned, site -> {
            SiteWatch watch = watches.apply(site);
            List<CompletableFuture<?>> checks = new ArrayList<>(List.of(watch.sight.require(statement.user())));
            checks.add(endsInTime(watch, session, limit));
            if (statement.seesThroughViews()
                    && !manned.isEmpty()
                    && !residency.everythingAt().contains(site)) {
                names.tables().forEach(name -> checks.add(avoidDenial(watch.coordinator.deniesReading(name), name)));
                // Only one is sent as the analyst, since it takes a place in her queue, as the statement itself would.
                if (statement.readsMoreThanTodaysTables() || !names.tables().isEmpty()) {
                    Statement probe = statement.readsMoreThanTodaysTables()
                            ? statement
                            : statement.withSql(Probes.readOf(names.tables()));
                    checks.add(avoidDenial(watch.coordinator.deniesRunning(probe, analyst), "the statement"));
                }
            }
            return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new));
        });
    }

    private static CompletableFuture<?> endsInTime(SiteWatch watch, SessionProperties session, RunLimit limit) {
        String own = session.get(RunLimit.PROPERTY);
        return (own == null ? watch.workers.maxRunTime() : CompletableFuture.completedFuture(own)).thenAccept(time -> {
            String objection = limit.objectionTo(time);
            if (objection != null) {
                throw new RoutingRefusal(objection);
            }
        });
    }

    /** A view or filter may read a table that the cluster would deny. This only saves a failure, so no answer is no objection. */
    private static CompletableFuture<?> avoidDenial(CompletableFuture<Boolean> probe, String name) {
        return probe.exceptionally(fault -> false).thenAccept(denied -> {
            if (denied) {
                throw new RoutingRefusal("its rules for allowed_sites deny " + name + ", or a table that it reads");
            }
        });
    }

    private static CompletableFuture<List<String>> passing(
            List<String> sites, Function<String, CompletableFuture<?>> check) {
        Map<String, CompletableFuture<String>> objections = new LinkedHashMap<>();
        for (String site : sites) {
            objections.put(
                    site, check.apply(site).handle((done, fault) -> fault == null ? "" : objection(site, fault)));
        }
        return CompletableFuture.allOf(objections.values().toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> {
                    List<String> fit = objections.entrySet().stream()
                            .filter(site -> site.getValue().join().isEmpty())
                            .map(Map.Entry::getKey)
                            .toList();
                    if (fit.isEmpty()) {
                        throw new RoutingRefusal(String.join(
                                " ",
                                objections.values().stream()
                                        .map(CompletableFuture::join)
                                        .toList()));
                    }
                    return fit;
                });
    }

    private static String objection(String site, Throwable fault) {
        return "It cannot run at " + site + ": "
                + String.valueOf(Faults.cause(fault).getMessage()).replaceFirst("\\.?$", ".");
    }
}
