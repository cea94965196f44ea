package dev.tollgate.trino;

import dev.tollgate.model.Catalog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a statement touches.
 *
 * @param tables all that it names, each of which the catalog covers
 * @param mayBeViews those, and any other words that could name a view
 * @param confining the tables, and any schemas and other names whose {@code allowed_sites} it must keep to
 * @param catalogs what the functions and procedures that it calls could reach: a prefix stands for any of its tables
 * @param target what it writes to, makes or renames something to, if anything
 * @param targetUnknown whether it may write rows, and the router cannot tell where
 * @param callsFreely whether it calls a procedure that could copy any table of its catalog to any other
 * @param unread whether it is about a prepared statement that the router cannot read
 */
record StatementNames(
        SortedSet<String> tables,
        SortedSet<String> mayBeViews,
        SortedSet<String> confining,
        SortedSet<String> catalogs,
        @Nullable String target,
        boolean targetUnknown,
        boolean callsFreely,
        boolean unread) {
    static StatementNames of(Statement statement, Catalog catalog) {
        OmittedTables omitted = new OmittedTables(statement);
        if (omitted.explainsAnExecute()) {
            throw new RoutingRefusal(
                    "The gateway cannot see the tables behind EXPLAIN EXECUTE. Explain the query itself.");
        }
        Stream.of(statement.tables(), omitted.certain, omitted.possible)
                .flatMap(Collection::stream)
                .forEach(name -> checkSpaces(name, catalog));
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
        catalogs.addAll(named(Stream.ofNullable(omitted.copiedFrom)));
        if (omitted.adopted != null) {
            catalogs.addAll(inAnyCatalog(omitted.adopted, Residency.of(catalog)));
        }
        if (!omitted.renamedSchema.isEmpty()) {
            confining.addAll(
                    renamedWithIt(omitted.renamedSchema.get(0), omitted.renamedSchema.get(1), Residency.of(catalog)));
        }
        String described = omitted.describedStatement();
        String prepared = described == null ? "" : statement.prepared(described);
        if (prepared != null && !prepared.isEmpty()) {
            confining.addAll(named(new OmittedTables(statement.withSql(prepared)).anyNames().stream()));
            catalogs.addAll(reachedByFunctionsIn(prepared, catalog));
        }
        return new StatementNames(
                tables,
                named(Stream.concat(tables.stream(), omitted.possible.stream()).flatMap(StatementNames::withItsBase)),
                confining,
                catalogs,
                omitted.target,
                omitted.target == null && statement.mayWriteRows() && !omitted.isQuery(),
                omitted.callsWithArguments(),
                prepared == null);
    }

    /**
     * What the table functions in a view's text can read, as names and prefixes. The text does not say in which catalog,
     * or on which path, Trino looks for one with less than its full name.
     */
    static SortedSet<String> reachedByFunctionsIn(String sql, Catalog catalog) {
        Statement text = new Statement("", sql, "", List.of(), List.of(), "", "", "", "");
        return named(new OmittedTables(text)
                .functions().stream()
                        .map(parts -> parts.size() < 3 ? "*" : reachedBy(String.join(".", parts), catalog)));
    }

    /** Throws if it would put what it reads of those names and prefixes where that may not be. */
    void checkWrite(Collection<String> sources, Residency residency) {
        if (target != null) {
            residency.checkWrite(target, sources);
        } else if (targetUnknown) {
            residency.checkWriteAnywhere(sources);
        }
    }

    /** Of those sites, the ones that may run it, as far as its own words show. Throws if there is none. */
    List<String> allowedAmong(List<String> sites, Residency residency) {
        checkWrite(confining, residency);
        checkWrite(catalogs, residency);
        if (callsFreely) {
            catalogs.forEach(residency::checkMixing);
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

    private static List<String> inAnyCatalog(String table, Residency residency) {
        return residency.catalogsWithRules().stream()
                .map(each -> each + "." + table)
                .toList();
    }

    /**
     * A schema is renamed in every catalog on its metastore. Throws if that could free a table of any, and gives the
     * prefixes of those that have rules for it.
     */
    private static List<String> renamedWithIt(String from, String to, Residency residency) {
        List<String> prefixes = new ArrayList<>();
        for (String each : residency.catalogsWithRules()) {
            String old = each + "." + from;
            residency.checkWrite(each + "." + to + ".*", List.of(old + ".*"));
            if (residency.hasRuleWithin(old)) {
                prefixes.add(old + ".*");
            }
        }
        return prefixes;
    }

    /** The catalog would take it for the name without them, which is another table's. */
    private static void checkSpaces(String name, Catalog catalog) {
        if (Stream.of(name.split("\\$", -1)).anyMatch(part -> !part.equals(part.strip()))
                && Residency.of(catalog).anyRule()) {
            throw new RoutingRefusal(
                    "The name '" + name
                            + "' begins or ends with a space, so its allowed_sites are not known. Ask the platform team to rename it.");
        }
    }

    /** A table such as {@code orders$files} shows what is behind {@code orders}. */
    private static Stream<String> withItsBase(String name) {
        int mark = name.lastIndexOf('$');
        return mark < 0 ? Stream.of(name) : Stream.of(name, name.substring(0, mark));
    }

    private static SortedSet<String> reachedByFunctions(OmittedTables omitted, Catalog catalog) {
        List<String> reached = new ArrayList<>();
        for (List<String> function : omitted.functions()) {
            if (function.size() == 1) {
                throw new RoutingRefusal("Trino would look for the table function " + function.get(0)
                        + " on the session's path, which the gateway ignores. Give its full name.");
            }
            reached.add(reachedBy(omitted.qualified(function), catalog));
        }
        return named(reached.stream());
    }

    /** A table function may pass any query on to its catalog, unless its own entry says where it may run. */
    private static String reachedBy(String function, Catalog catalog) {
        return catalog.entries(function).stream().anyMatch(entry -> entry.name().equals(function))
                ? function
                : function.substring(0, function.indexOf('.')) + ".*";
    }

    /** A name with more dots only looks like one of Trino's own: its schema or table holds a dot. */
    private static SortedSet<String> named(Stream<String> names) {
        return new TreeSet<>(names.filter(name -> !Catalog.isMetadata(name) || name.split("\\.", -1).length > 3)
                .map(Catalog::normal)
                .toList());
    }
}
