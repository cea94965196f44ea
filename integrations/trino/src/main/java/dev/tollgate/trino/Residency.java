package dev.tollgate.trino;

import dev.tollgate.model.Catalog;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.trino.plugin.Rule;
import dev.tollgate.trino.plugin.Rules;
import dev.tollgate.trino.plugin.RulesText;
import dev.tollgate.trino.plugin.Sites;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A catalog's {@code allowed_sites}, as the rules that each cluster must enforce. The router uses them only to choose a
 * cluster that will not deny the statement.
 *
 * @param anyRule whether any table has {@code allowed_sites}
 * @param everythingAt the sites that every table allows
 * @param restrictedAt the sites that some table with {@code allowed_sites} allows
 */
record Residency(Catalog catalog, Rules rules, String digest, boolean anyRule, Sites everythingAt, Sites restrictedAt) {
    private static final Logger LOG = LoggerFactory.getLogger(Residency.class);

    /** Without SQL's quotes, a wildcard, a shard or a list, and with no space at either end. */
    private static final String PART = "(?!\\h)[^.*\"'`\\[\\]%?#,;]+(?<!\\h)";

    private static final Pattern TRINOS_FORM = Pattern.compile("(" + PART + "\\.){0,2}\\*|(" + PART + "\\.){2}" + PART);

    /** Throws an {@link InvalidInputException} if it is not known which of Trino's tables a restricted entry covers. */
    static Residency of(Catalog catalog, ResidencyConfig config) {
        Map<String, Rule> entries = new HashMap<>();
        Sites everythingAt = Sites.ALL;
        Sites restrictedAt = Sites.NONE;
        for (Catalog.Table shard : catalog.tables()) {
            Sites allowed = Sites.of(shard.allowedSites());
            entries.merge(shard.name(), new Rule(allowed, allowed), Residency::ofShards);
            everythingAt = everythingAt.intersection(allowed);
        }
        Rules rules = new Rules(config.metastores(), entries, config.exemptions());
        for (Catalog.Table shard : catalog.tables()) {
            if (shard.allowedSites() != null) {
                requireTrinosForm(shard.name());
                requireMetastore(shard.name(), rules, config);
                restrictedAt = restrictedAt.union(Sites.of(shard.allowedSites()));
            }
        }
        requireOwnStorage(entries, everythingAt, config);
        return new Residency(
                catalog, rules, RulesText.digest(rules), !everythingAt.equals(Sites.ALL), everythingAt, restrictedAt);
    }

    /** {@code name} is a table's, or a prefix such as {@code hive.sales.*}, whose own entry then counts. */
    boolean allows(String name, String site) {
        String[] parts = name.split("\\.", 2);
        return rules.ruleOf(parts[0], parts.length == 2 ? parts[1] : "*")
                .readAt()
                .contains(site);
    }

    /** Whether the site may also read whatever that table could be a second name for. */
    boolean allowsFilesOf(String table, String site) {
        String[] parts = table.split("\\.", 2);
        return rules.safeRuleOf(parts[0], parts.length == 2 ? parts[1] : "*")
                .readAt()
                .contains(site);
    }

    /** Whether the site may read every table of {@code catalog} or {@code catalog.schema}. */
    boolean allowsAllOf(String scope, String site) {
        String[] parts = scope.split("\\.", 2);
        return rules.allowsAllUnder(parts[0], parts.length == 2 ? parts[1] + "." : "", site);
    }

    private static Rule ofShards(Rule one, Rule other) {
        return new Rule(
                one.readAt().intersection(other.readAt()), one.keptWithin().union(other.keptWithin()));
    }

    /** Any other name would match no table, and so restrict nothing. */
    private static void requireTrinosForm(String name) {
        if (!TRINOS_FORM.matcher(name).matches()) {
            throw new InvalidInputException(
                    "catalog",
                    "gives allowed_sites to '" + name + "', which is not how Trino names a table."
                            + " Write catalog.schema.table, catalog.schema.* or catalog.*, with no quotes.");
        }
    }

    private static void requireOwnStorage(Map<String, Rule> entries, Sites everythingAt, ResidencyConfig config) {
        if (!config.exemptions().ownStorage().isEmpty()
                || entries.values().stream().allMatch(rule -> rule.readAt().equals(everythingAt))) {
            return;
        }
        if (everythingAt.equals(Sites.NONE)) {
            throw new InvalidInputException(
                    "residency.own_storage",
                    "is missing, and no site is allowed by all tables, so each would be denied. List those that share"
                            + " no files with a more restricted table. See docs/trino-residency.md.");
        }
        LOG.warn(
                "residency.own_storage is missing, so any table could be a second name for a restricted one. All are"
                        + " read only at {}, and none can be copied to an open table. See docs/trino-residency.md.",
                everythingAt);
    }

    private static void requireMetastore(String name, Rules rules, ResidencyConfig config) {
        String trinoCatalog = name.split("\\.", 2)[0];
        if (name.equals("*") ? config.metastores().isEmpty() : !rules.knowsCatalog(trinoCatalog)) {
            throw new InvalidInputException(
                    "residency.metastores",
                    "does not say which of Trino's catalogs reach " + name + ", which has allowed_sites. List them"
                            + " in the router's file, and install what tollgate trino-rules writes. See docs/trino-residency.md.");
        }
    }
}
