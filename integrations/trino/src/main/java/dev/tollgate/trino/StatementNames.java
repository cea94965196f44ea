package dev.tollgate.trino;

import dev.tollgate.model.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a statement touches.
 *
 * @param tables all that it names, each of which the catalog covers
 * @param confining those, and any schemas and other names whose {@code allowed_sites} it must keep to
 * @param catalogs prefixes, any of whose tables a function or procedure that it calls could reach
 * @param target what it writes to, makes or renames something to, if anything
 * @param unread whether it is about a prepared statement that the router cannot read
 */
record StatementNames(
        SortedSet<String> tables,
        SortedSet<String> confining,
        SortedSet<String> catalogs,
        @Nullable String target,
        boolean unread) {
    static StatementNames of(Statement statement, Catalog catalog) {
        OmittedTables omitted = new OmittedTables(statement);
        if (omitted.explainsAnExecute()) {
            throw new RoutingRefusal(
                    "The gateway cannot see the tables behind EXPLAIN EXECUTE. Explain the query itself.");
        }
        SortedSet<String> tables = named(Stream.of(
                        statement.tables().stream(),
                        omitted.certain.stream(),
                        omitted.possible.stream().filter(catalog::covers))
                .flatMap(names -> names));
        for (String table : tables) {
            if (!catalog.covers(table)) {
                throw new RoutingRefusal("Tollgate's catalog does not say where " + table
                        + " is kept. Check the name, or ask the platform team to add it.");
            }
        }
        SortedSet<String> confining = new TreeSet<>(tables);
        confining.addAll(named(omitted.schemas.stream().map(schema -> schema + ".*")));
        if (tables.isEmpty()) {
            confining.addAll(named(
                    statement.prefixes().stream().map(prefix -> prefix.replace(".information_schema", "") + ".*")));
        }
        String called = omitted.called();
        SortedSet<String> catalogs = reachedByFunctions(omitted, catalog);
        if (called != null) {
            (called.endsWith(".*") ? catalogs : confining).addAll(named(Stream.of(called)));
        }
        String described = omitted.describedStatement();
        String prepared = described == null ? "" : statement.prepared(described);
        if (prepared != null && !prepared.isEmpty()) {
            confining.addAll(named(new OmittedTables(statement.withSql(prepared)).anyNames().stream()));
        }
        return new StatementNames(tables, confining, catalogs, omitted.target, prepared == null);
    }

    /** Of those sites, the ones that may run it, as far as its own words show. Throws if there is none. */
    List<String> allowedAmong(List<String> sites, Residency residency) {
        if (target != null) {
            residency.checkWrite(target, confining);
            residency.checkWrite(target, catalogs);
        }
        List<String> allowed = sites.stream()
                .filter(site -> confining.stream().allMatch(name -> residency.allows(name, site)))
                .filter(site -> catalogs.stream().allMatch(prefix -> residency.allowsAllUnder(prefix, site)))
                .filter(site -> !unread || residency.allowsAllUnder("*", site))
                .toList();
        if (allowed.isEmpty()) {
            throw new RoutingRefusal("Of the clusters at " + sites + ", none is in the allowed_sites of "
                    + (unread
                            ? "all that a compressed prepared statement may name"
                            : String.join(" and ", named(Stream.concat(confining.stream(), catalogs.stream()))))
                    + ".");
        }
        return allowed;
    }

    /** A table function may pass any query on to its catalog, unless its own entry says where it may run. */
    private static SortedSet<String> reachedByFunctions(OmittedTables omitted, Catalog catalog) {
        List<String> prefixes = new ArrayList<>();
        for (String function : omitted.functions()) {
            if (function.startsWith("\"") || !function.contains(".")) {
                throw new RoutingRefusal("Trino would look for the table function " + function
                        + " on the session's path, which the gateway ignores. Give its full name.");
            }
            if (catalog.entries(function).stream()
                    .noneMatch(entry -> entry.name().equals(function))) {
                prefixes.add(function.substring(0, function.indexOf('.')) + ".*");
            }
        }
        return named(prefixes.stream());
    }

    private static SortedSet<String> named(Stream<String> names) {
        return new TreeSet<>(names.filter(name -> !Catalog.isMetadata(name))
                .map(Catalog::normal)
                .toList());
    }
}
