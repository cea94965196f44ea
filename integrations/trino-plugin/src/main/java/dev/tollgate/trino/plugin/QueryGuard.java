package dev.tollgate.trino.plugin;

import io.trino.spi.connector.CatalogSchemaName;
import io.trino.spi.connector.CatalogSchemaRoutineName;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.security.AccessDeniedException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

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

    /** The tables whose rows it reads, open ones too, and those in which it stores rows. */
    private final Map<String, Rule> scanned = new HashMap<>();

    private final Set<String> filled = new HashSet<>();
    private final Set<String> unlisted = ConcurrentHashMap.newKeySet();
    private final boolean pushesValuesDown;

    QueryGuard(String site, Rules rules, boolean pushesValuesDown) {
        this.pushesValuesDown = pushesValuesDown;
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

    void readRows(CatalogSchemaTableName table) {
        readRows(nameOf(table), ruleOf(table));
    }

    synchronized void writeRows(CatalogSchemaTableName table) {
        write(table);
        filled.add(nameOf(table));
        if (scanned.containsKey(nameOf(table))) {
            checkFlowBetweenShards(nameOf(table), ruleOf(table));
        }
    }

    void rewriteRows(CatalogSchemaTableName table) {
        write(table);
        checkFlowBetweenShards(nameOf(table), ruleOf(table));
    }

    /** CASCADE drops every table of the schema, and Trino shows neither that word nor the tables. */
    void dropSchema(CatalogSchemaName schema) {
        String catalog = known(schema.getCatalogName());
        String prefix = rules.mayBeAlias(catalog, schema.getSchemaName(), "table") ? "" : schema.getSchemaName() + ".";
        requireAllAllowedHere(
                catalog,
                prefix,
                "DROP SCHEMA " + schema,
                "Drop them, and ask the platform team to remove their entries.");
    }

    void setProperties(String user, CatalogSchemaTableName table, Collection<String> names) {
        writeRows(table);
        setProperties(user, table.getCatalogName(), table.getSchemaTableName().toString(), names);
    }

    void setProperties(String user, CatalogSchemaName schema, Collection<String> names) {
        setProperties(user, schema.getCatalogName(), schema.getSchemaName() + ".*", names);
    }

    private void setProperties(String user, String catalog, String rest, Collection<String> names) {
        for (String name : names) {
            if (!KnownSafe.PROPERTIES.contains(name)
                    && !rules.exemptions.safeProperties().contains(name)) {
                chooseFiles(user, catalog, rest, "set the property " + name);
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
            write(catalog + "." + schema + ".*", trustedRuleOf(catalog, schema + ".*"));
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
        readRows(catalog + ".*", trustedRuleOf(catalog, "*"));
        checkFlowBetweenShards(catalog + ".*", trustedRuleOf(catalog, "*"));
    }

    void callProcedure(String user, CatalogSchemaRoutineName procedure) {
        if (KnownSafe.UNCHECKED_ROUTINES.contains(procedure.getSchemaName() + "." + procedure.getRoutineName())) {
            requireAllAllowedHere(
                    known(procedure.getCatalogName()), "", "CALL " + procedure, "Use ALTER TABLE EXECUTE.");
        } else if (!rules.exemptions.administrators().contains(user)
                || rules.trustsNewNames(procedure.getCatalogName())) {
            // Its arguments are hidden, so even an administrator could register files under a trusted prefix.
            callFunction(procedure);
        }
    }

    void callTableProcedure(String user, CatalogSchemaTableName table, String procedure) {
        write(table);
        String name = procedure.toLowerCase(Locale.ROOT);
        if (!KnownSafe.TABLE_PROCEDURES.contains(name)) {
            chooseFiles(user, table.getCatalogName(), table.getSchemaTableName().toString(), "execute " + name);
        }
        Rule rule = ruleOf(table);
        if (name.equals("optimize") && !rule.mayFlowTo(rule)) {
            requireAdministrator(
                    user, "optimize " + nameOf(table) + ", which could merge shards whose allowed_sites differ");
        }
    }

    void requireAdministrator(String user, String action) {
        if (!rules.exemptions.administrators().contains(user)) {
            throw denial("let only administrators " + action + "." + ASK);
        }
    }

    private void chooseFiles(String user, String catalog, String rest, String action) {
        requireAdministrator(user, action + ", which could give a table a second name");
        if (rules.isTrustedUnseen(catalog, rest)) {
            throw denial("let nobody " + action + " for " + catalog + "." + rest
                    + " until own_storage lists that very name, since a prefix there trusts it unseen.");
        }
    }

    private void requireAllAllowedHere(String catalog, String prefix, String statement, String cure) {
        if (!rules.allowsAllUnder(catalog, prefix, site)) {
            throw denial("deny " + statement + " at " + site
                    + ", since it can change tables that are kept to other sites. " + cure);
        }
    }

    private synchronized void readRows(String name, Rule rule) {
        read(name, rule);
        scanned.put(name, rule);
        if (filled.contains(name)) {
            checkFlowBetweenShards(name, rule);
        }
        if (pushesValuesDown) {
            scanned.forEach((other, its) -> {
                checkFilter(name, rule, other, its);
                checkFilter(other, its, name, rule);
            });
        }
    }

    private synchronized void read(String name, Rule rule) {
        if (!rule.readAt().contains(site)) {
            throw denialOfSource(
                    name,
                    Handshake.keep(name) + rule.readAt() + ", and this cluster is at " + site
                            + ". If a view, row filter or column mask reads it, run the statement again through the gateway.");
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

    private void checkFlow(String source, Rule from, String target, Rule to) {
        if (!source.equals(target) && !from.mayFlowTo(to)) {
            throw denialOfSource(
                    source,
                    "deny a statement that could take " + source + " outside its allowed_sites " + from.readAt()
                            + ", through " + target + ". Use a name with the same allowed_sites.");
        }
    }

    private void checkFlowBetweenShards(String table, Rule rule) {
        if (!rule.mayFlowTo(rule)) {
            throw denialOfSource(
                    table,
                    "deny a statement that could move rows of " + table
                            + " between shards whose allowed_sites differ. Delete the rows, and insert new ones.");
        }
    }

    /** The two may be one table, whose shards are joined with each other. */
    private void checkFilter(String source, Rule from, String other, Rule to) {
        if (!from.mayFlowTo(to)) {
            throw denialOfSource(
                    source,
                    "deny a statement whose dynamic filters or pushdowns could send values of " + source
                            + " to where " + other + " is stored. Set these session properties to false: "
                            + String.join(", ", Handshake.PUSHDOWNS) + ".");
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
        return trustedRuleOf(catalog, schema + "." + table);
    }

    private Rule trustedRuleOf(String catalog, String rest) {
        if (rules.mayShareStorage(catalog, rest)) {
            unlisted.add(catalog + "." + rest);
        }
        return rules.safeRuleOf(catalog, rest);
    }

    private AccessDeniedException denialOfSource(String source, String predicate) {
        return denial(
                !unlisted.contains(source)
                        ? predicate
                        : predicate + " They cannot tell whether " + source
                                + " is a second name for a restricted table's files."
                                + " The platform team can check where it is stored, and list it in own_storage.");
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
