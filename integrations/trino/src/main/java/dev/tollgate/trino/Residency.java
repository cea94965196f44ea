package dev.tollgate.trino;

import dev.tollgate.model.Catalog;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.trino.plugin.Rule;
import dev.tollgate.trino.plugin.Rules;
import dev.tollgate.trino.plugin.RulesText;
import dev.tollgate.trino.plugin.Sites;
import java.util.HashMap;
import java.util.Map;

/**
 * A catalog's {@code allowed_sites}, as the rules that each cluster must enforce. The router uses them only to choose a
 * cluster that will not deny the statement.
 *
 * @param anyRule whether any table has {@code allowed_sites}
 * @param everythingAt the sites that every table allows
 * @param restrictedAt the sites that some table with {@code allowed_sites} allows
 */
record Residency(Catalog catalog, Rules rules, String digest, boolean anyRule, Sites everythingAt, Sites restrictedAt) {
    /** Throws an {@link InvalidInputException} if it is not known which catalogs reach a restricted table. */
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
                requireMetastore(shard.name(), rules, config);
                restrictedAt = restrictedAt.union(Sites.of(shard.allowedSites()));
            }
        }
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

    /** Whether the site may read every table of {@code catalog} or {@code catalog.schema}. */
    boolean allowsAllOf(String scope, String site) {
        String[] parts = scope.split("\\.", 2);
        return rules.allowsAllUnder(parts[0], parts.length == 2 ? parts[1] + "." : "", site);
    }

    private static Rule ofShards(Rule one, Rule other) {
        return new Rule(
                one.readAt().intersection(other.readAt()), one.keptWithin().union(other.keptWithin()));
    }

    private static void requireMetastore(String name, Rules rules, ResidencyConfig config) {
        String trinoCatalog = name.split("\\.", 2)[0];
        if (name.equals("*") ? config.metastores().isEmpty() : !rules.knowsCatalog(trinoCatalog)) {
            throw new InvalidInputException(
                    "residency.metastores",
                    "does not say which of Trino's catalogs reach " + name + ", which has allowed_sites. List them"
                            + " in the router's file, and install what tollgate trino-rules writes. See docs/trino.md.");
        }
    }
}
