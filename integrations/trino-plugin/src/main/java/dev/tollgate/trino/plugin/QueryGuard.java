package dev.tollgate.trino.plugin;

import io.trino.spi.connector.CatalogSchemaName;
import io.trino.spi.connector.CatalogSchemaRoutineName;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.security.AccessDeniedException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Holds one query to the rules. Trino checks a query's tables one at a time and in no fixed order, but all before it
 * runs. So the guard remembers them, and denies whichever check completes a forbidden pair of source and target.
 */
final class QueryGuard {
    private static final String ASK = " Ask the platform team.";

    private final String site;
    private final Rules rules;
    private final Map<String, Rule> sources = new HashMap<>();
    private final Map<String, Rule> targets = new HashMap<>();

    QueryGuard(String site, Rules rules) {
        this.site = site;
        this.rules = rules;
    }

    static AccessDeniedException denial(String predicate) {
        return new AccessDeniedException(Handshake.DENIAL + predicate);
    }

    void read(CatalogSchemaTableName table) {
        read(nameOf(table), ruleOf(table));
    }

    /** A target counts as a source too, so two targets of one query, as in a rename, must have the same rule. */
    void write(CatalogSchemaTableName table) {
        write(nameOf(table), ruleOf(table));
    }

    void setProperties(String user, Collection<String> names) {
        for (String name : names) {
            if (!KnownSafe.PROPERTIES.contains(name)
                    && !rules.exemptions.safeProperties().contains(name)) {
                requireAdministrator(user, "set the property " + name + ", which could give a table a second name");
            }
        }
    }

    /** Every table of the schema gets a new name, in every catalog of its metastore. */
    void renameSchema(CatalogSchemaName from, String to) {
        String catalog = known(from.getCatalogName());
        for (String schema : new String[] {from.getSchemaName(), to.toLowerCase(Locale.ROOT)}) {
            Set<Rule> under = rules.rulesUnder(catalog, schema + ".");
            if (under.size() > 1 || rules.mayBeAlias(catalog, schema, "table")) {
                throw denial("let no schema be renamed to or from " + catalog + "." + schema
                        + ", whose tables may have different allowed_sites. Rename the tables.");
            }
            write(catalog + "." + schema + ".*", under.iterator().next());
        }
    }

    /** No administrator is exempt, since a view or a mask calls a function as its owner, for anyone. */
    void callFunction(CatalogSchemaRoutineName function) {
        String catalog = function.getCatalogName();
        if (KnownSafe.ROUTINES.contains(function.getSchemaName() + "." + function.getRoutineName())
                || isAmong(rules.exemptions.safeRoutines(), function)) {
            return;
        }
        if (!isAmong(rules.exemptions.passThroughRoutines(), function)) {
            throw denial("do not know which tables " + function + " can reach."
                    + " The platform team can list it in safe_routines or pass_through_routines.");
        }
        if (rules.isMixed(known(catalog))) {
            throw denial("do not let " + function
                    + " run, since it can reach tables whose allowed_sites differ. Name the tables in the statement.");
        }
        read(catalog + ".*", rules.ruleOf(catalog, "*"));
    }

    void callProcedure(String user, CatalogSchemaRoutineName procedure) {
        if (!rules.exemptions.administrators().contains(user)) {
            callFunction(procedure);
        }
    }

    void callTableProcedure(String user, CatalogSchemaTableName table, String procedure) {
        write(table);
        String name = procedure.toLowerCase(Locale.ROOT);
        if (!KnownSafe.TABLE_PROCEDURES.contains(name)) {
            requireAdministrator(user, "execute " + name + ", which could give a table a second name");
        }
    }

    void requireAdministrator(String user, String action) {
        if (!rules.exemptions.administrators().contains(user)) {
            throw denial("let only administrators " + action + "." + ASK);
        }
    }

    private synchronized void read(String name, Rule rule) {
        if (!rule.readAt().contains(site)) {
            throw denial("keep " + name + " to the sites " + rule.readAt() + ", and this cluster is at " + site
                    + ". If a view, row filter or column mask reads it, select through a view that has those"
                    + " allowed_sites.");
        }
        if (!rule.equals(Rule.OPEN)) {
            sources.put(name, rule);
            targets.forEach((target, its) -> checkFlow(name, rule, target, its));
        }
    }

    private synchronized void write(String name, Rule rule) {
        read(name, rule);
        targets.put(name, rule);
        sources.forEach((source, its) -> checkFlow(source, its, name, rule));
    }

    private static void checkFlow(String source, Rule from, String target, Rule to) {
        if (!source.equals(target) && !from.readAt().containsAll(to.keptWithin())) {
            throw denial("deny a statement that could take " + source + " outside its allowed_sites " + from.readAt()
                    + ", through " + target + ". Use a name with the same allowed_sites.");
        }
    }

    private Rule ruleOf(CatalogSchemaTableName name) {
        String schema = name.getSchemaTableName().getSchemaName();
        String table = name.getSchemaTableName().getTableName();
        if (name.getCatalogName().equals("system") || schema.equals("information_schema")) {
            return Rule.OPEN;
        }
        String catalog = known(name.getCatalogName());
        if (rules.mayBeAlias(catalog, schema, table)) {
            throw denial("cannot tell whether '" + nameOf(name) + "' is another spelling of a restricted table."
                    + " The platform team can give it an entry of its own in the catalog.");
        }
        return rules.ruleOf(catalog, schema + "." + table);
    }

    private String known(String catalog) {
        if (!rules.knowsCatalog(catalog)) {
            throw denial("do not know which tables the catalog " + catalog
                    + " reaches. The platform team can add it to metastores.");
        }
        return catalog;
    }

    private static boolean isAmong(Set<String> names, CatalogSchemaRoutineName routine) {
        String schema = routine.getCatalogName() + "." + routine.getSchemaName() + ".";
        return names.contains(schema + routine.getRoutineName()) || names.contains(schema + "*");
    }

    private static String nameOf(CatalogSchemaTableName table) {
        return String.join(
                ".",
                table.getCatalogName(),
                table.getSchemaTableName().getSchemaName(),
                table.getSchemaTableName().getTableName());
    }
}
