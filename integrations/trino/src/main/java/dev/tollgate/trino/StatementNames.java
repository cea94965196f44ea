package dev.tollgate.trino;

import dev.tollgate.model.Catalog;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What a statement's words show that it touches. They serve to size and route it: a name that is missed here costs a
 * denial at the cluster, and never a read outside the allowed sites.
 *
 * @param tables all that it names, each of which the catalog covers
 * @param confining the tables, and any schemas and other names whose {@code allowed_sites} it should keep to
 * @param scopes catalogs and schemas of which it may touch any table, by a routine's arguments or by DROP SCHEMA
 */
record StatementNames(SortedSet<String> tables, SortedSet<String> confining, List<String> scopes) {
    static StatementNames of(Statement statement, Catalog catalog) {
        OmittedTables omitted = new OmittedTables(statement);
        if (omitted.explainsAnExecute()) {
            throw new RoutingRefusal(
                    "The gateway cannot see the tables behind EXPLAIN EXECUTE. Explain the query itself.");
        }
        // The gateway misreads a new name of three parts, and the words give both names anyway.
        boolean renames = statement.type().matches("Rename(Table|View)");
        SortedSet<String> tables = named(Stream.of(
                        renames ? Stream.<String>empty() : statement.tables().stream(),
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
        SortedSet<String> called = named(Stream.ofNullable(omitted.called()));
        confining.addAll(called);
        String described = omitted.describedStatement();
        String prepared = described == null ? null : statement.prepared(described);
        if (prepared != null) {
            confining.addAll(named(new OmittedTables(statement.withSql(prepared)).anyNames().stream()));
        }
        // The gateway lists a table function among the tables, and connectors keep theirs in the schema "system".
        Stream<String> calledCatalogs = Stream.concat(
                        called.stream().filter(name -> name.endsWith(".*")),
                        tables.stream().filter(name -> name.matches("[^.]*\\.system\\..*")))
                .map(name -> name.split("\\.", 2)[0]);
        Stream<String> dropped = statement.type().equals("DropSchema")
                ? statement.prefixes().stream().map(Catalog::normal)
                : Stream.empty();
        return new StatementNames(
                tables, confining, Stream.concat(calledCatalogs, dropped).toList());
    }

    /** Of those sites, the ones that are not known to deny it. Throws if there is none. */
    List<String> allowedAmong(List<String> sites, Residency residency) {
        List<String> allowed = sites.stream()
                .filter(site -> confining.stream().allMatch(name -> residency.allows(name, site)))
                .toList();
        if (allowed.isEmpty()) {
            throw new RoutingRefusal("Of the clusters at " + sites + ", none is in the allowed_sites of "
                    + String.join(" and ", confining) + ".");
        }
        List<String> sure = allowed.stream()
                .filter(site -> confining.stream().allMatch(name -> residency.allowsFilesOf(name, site)))
                .filter(site -> scopes.stream().allMatch(scope -> residency.allowsAllOf(scope, site)))
                .toList();
        return sure.isEmpty() ? allowed : sure;
    }

    /** A name with more dots only looks like one of Trino's own: its schema or table holds a dot. */
    private static SortedSet<String> named(Stream<String> names) {
        return new TreeSet<>(names.filter(name -> !Catalog.isMetadata(name) || name.split("\\.", -1).length > 3)
                .map(Catalog::normal)
                .toList());
    }
}
