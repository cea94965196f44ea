package dev.tollgate.trino;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Asks the clusters which of them can run a statement: one must show its user's queries, and no view, filter or mask may lead it astray. */
record Fitness(Statement statement, StatementNames names, Residency residency, Function<String, SiteWatch> watches) {
    /** Fails with a {@link RoutingRefusal} if none can. One with no workers is left out, unless all are so. */
    CompletableFuture<List<String>> among(List<String> sites) {
        List<String> manned = sites.stream()
                .filter(site -> !watches.apply(site).workers.missing())
                .toList();
        Map<String, CompletableFuture<String>> objections = new LinkedHashMap<>();
        for (String site : manned.isEmpty() ? sites : manned) {
            objections.put(site, objection(site));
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

    /** Empty if there is none. */
    private CompletableFuture<String> objection(String site) {
        SiteWatch watch = watches.apply(site);
        List<CompletableFuture<?>> checks = new ArrayList<>(List.of(watch.sight.require(statement.user())));
        if (residency.anyRule()) {
            for (String name : names.mayBeViews()) {
                if (!name.equals(names.target()) || !statement.definesAView()) {
                    CompletableFuture<Coordinator.Behind> found = statement.seesThroughViews()
                            ? watch.coordinator.behind(name)
                            : watch.coordinator.redirect(name);
                    checks.add(found.thenAccept(behind -> check(site, name, behind)));
                    if (statement.appliesRules()) {
                        checks.add(checkRules(site, statement, name));
                        if (name.equals(names.target())) {
                            checks.add(found.thenCompose(behind -> checkRefresh(site, behind)));
                        }
                    }
                }
            }
        }
        return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new))
                .handle((done, fault) -> fault == null
                        ? ""
                        : "It cannot run at " + site + ": "
                                + String.valueOf(Faults.cause(fault).getMessage())
                                        .replaceFirst("\\.?$", "."));
    }

    private void check(String site, String view, Coordinator.Behind behind) {
        Set<String> read = checkReads(site, "the view " + view, behind);
        if (behind.isRedirect()) {
            checkRedirect(view, read);
        }
    }

    private CompletableFuture<?> checkRules(String site, Statement reader, String name) {
        return watches.apply(site)
                .coordinator
                .readFor(reader, name)
                .thenAccept(behind -> checkReads(site, "a view, row filter or column mask of " + name, behind));
    }

    /** A materialized view is read as its owner, but refreshed as the user. No other view can be written to. */
    private CompletableFuture<?> checkRefresh(String site, Coordinator.Behind target) {
        Statement refresh = statement.withSql(String.join("\n", target.viewTexts()));
        return CompletableFuture.allOf(target.tables().stream()
                .filter(table -> !target.viewTexts().isEmpty())
                .map(table -> checkRules(site, refresh, table))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Returns the names and prefixes that are read. */
    private Set<String> checkReads(String site, String reader, Coordinator.Behind behind) {
        Set<String> read = new TreeSet<>(behind.tables());
        behind.viewTexts().forEach(text -> read.addAll(StatementNames.reachedByFunctionsIn(text, residency.catalog())));
        for (String name : read) {
            if (!residency.allowsAllUnder(name, site)) {
                throw new RoutingRefusal(reader + " can read a table whose allowed_sites leave it out");
            }
        }
        names.checkWrite(read, residency);
        return read;
    }

    /** The rows land under the other catalog's name. A renamed table stays in that catalog too. */
    private void checkRedirect(String name, Set<String> real) {
        if (statement.type().equals("RenameTable")) {
            residency.checkWriteAnywhere(real);
            residency.checkWriteAnywhere(List.of(name));
        } else if (name.equals(names.target())) {
            real.stream()
                    .filter(residency.catalog()::covers)
                    .forEach(table -> residency.checkWrite(table, List.of(name)));
        }
    }
}
