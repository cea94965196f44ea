package dev.tollgate.trino;

import dev.tollgate.model.Catalog;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What a catalog's {@code allowed_sites} permit. {@code anyRule} is whether any table has them. */
record Residency(Catalog catalog, boolean anyRule) {
    static Residency of(Catalog catalog) {
        return new Residency(catalog, catalog.tables().stream().anyMatch(table -> table.allowedSites() != null));
    }

    /** A cluster outside a table's {@code allowed_sites} must read neither its rows nor its statistics. */
    boolean allows(String name, String site) {
        return catalog.entries(name).stream().allMatch(shard -> shard.allows(site));
    }

    boolean allowsAllUnder(String prefix, String site) {
        return under(prefix).allMatch(table -> table.allows(site));
    }

    /**
     * Refuses to put rows, or a view of them, under a name that may be read where they may not. A source that ends in
     * {@code .*} stands for all that is under it.
     */
    void checkWrite(String target, Collection<String> sources) {
        List<Catalog.Table> kept = catalog.covers(target) ? under(target).toList() : List.of();
        for (String source : sources) {
            if (!Catalog.normal(source).equals(Catalog.normal(target))
                    && under(source)
                            .map(Catalog.Table::allowedSites)
                            .filter(Objects::nonNull)
                            .anyMatch(allowed -> !staysWithin(kept, allowed))) {
                throw new RoutingRefusal("It would take " + source + " outside its allowed_sites, through " + target
                        + ". Use a name whose allowed_sites are within those.");
            }
        }
    }

    /** As {@link #checkWrite}, for a target that could be any. */
    void checkWriteAnywhere(Collection<String> sources) {
        for (String source : sources) {
            if (under(source).anyMatch(table -> table.allowedSites() != null)) {
                throw new RoutingRefusal("The router cannot tell what this kind of statement writes to, and " + source
                        + " has allowed_sites.");
            }
        }
    }

    /** Refuses what could copy any table under the prefix to any other, unless all have the same allowed sites. */
    void checkMixing(String prefix) {
        long kinds = under(prefix)
                .map(table -> Optional.ofNullable(table.allowedSites()).map(Set::copyOf))
                .distinct()
                .count();
        if (kinds > 1) {
            throw new RoutingRefusal("The procedure could copy rows between the tables of " + prefix
                    + ", whose allowed_sites differ. Use a statement that names its tables.");
        }
    }

    /** Trino's catalogs that have any {@code allowed_sites}. Any of them may share a metastore with any other. */
    List<String> catalogsWithRules() {
        return catalog.tables().stream()
                .filter(table -> table.allowedSites() != null)
                .map(table -> table.name().split("\\.", 2)[0])
                .distinct()
                .toList();
    }

    /** Whether an entry with {@code allowed_sites} names that schema, or a table of it. */
    boolean hasRuleWithin(String schema) {
        String prefix = Catalog.normal(schema) + ".";
        return catalog.tables().stream()
                .anyMatch(table -> table.allowedSites() != null && table.name().startsWith(prefix));
    }

    private Stream<Catalog.Table> under(String name) {
        Stream<Catalog.Table> own = catalog.entries(name).stream();
        if (!name.endsWith("*")) {
            return own;
        }
        String prefix = Catalog.normal(name.substring(0, name.length() - 1));
        return Stream.concat(
                own, catalog.tables().stream().filter(table -> table.name().startsWith(prefix)));
    }

    private static boolean staysWithin(List<Catalog.Table> shards, List<String> allowed) {
        return !shards.isEmpty()
                && shards.stream()
                        .allMatch(shard -> shard.allowedSites() != null && allowed.containsAll(shard.allowedSites()));
    }
}
