package dev.tollgate.trino;

import dev.tollgate.model.Catalog;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.sizing.Usage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out what a statement asks of Tollgate. */
record StatementDemand(RouterConfig config, Catalog catalog, Learner learner) {
    private static final double MAX_DURATION_S = 86_400;

    /** {@code readShare} is how much of its tables it reads. */
    private record Size(double cores, double durationS, double readShare) {}

    /** {@code sites} are those whose clusters can take it. */
    Query query(String id, Statement statement, List<String> sites) {
        SortedMap<String, Double> tables = statement.touchesOnlyMetadata() ? new TreeMap<>() : tables(statement);
        List<String> able = tables.isEmpty() ? servingMetadata(statement, sites) : sites;
        double gb = tables.values().stream().mapToDouble(Double::doubleValue).sum();
        Size size = size(gb, learner.expect(id, statement, gb));
        return new Query(
                id,
                size.durationS(),
                1,
                statement.user(),
                // A holder that follows no speeds is given no default deadline, and so reserves in full.
                Map.of("engine", "trino", "statement", statement.type(), Holder.LABEL, "trino-router"),
                null,
                config.maxWaitS(),
                null,
                config.leaseS(),
                able,
                true,
                tables.isEmpty() ? List.of(Input.of(able, 0, size.cores())) : inputs(tables, gb, size));
    }

    /** A learned time is never so short that it asks more of a link than a new statement would. */
    private Size size(double gb, @Nullable Usage learned) {
        if (learned == null) {
            return new Size(withinLimits(gb * config.coresPerGb()), config.durationS(), 1);
        }
        double seconds = Math.min(MAX_DURATION_S, Math.max(1, learned.seconds()));
        double readShare = gb == 0 ? 0 : Math.min(1, learned.movedGb() / gb);
        return new Size(
                withinLimits(learned.coreS() / seconds), Math.max(seconds, readShare * config.durationS()), readShare);
    }

    private double withinLimits(double cores) {
        return Math.min(config.maxCores(), Math.max(config.minCores(), cores));
    }

    /** A cluster outside a table's {@code allowed_sites} may not know it, and must not read even its statistics. */
    private List<String> servingMetadata(Statement statement, List<String> sites) {
        List<String> named = Stream.concat(
                        statement.tables().stream().filter(table -> !Catalog.isMetadata(table)),
                        statement.prefixes().stream()
                                .map(prefix -> prefix.replace(".information_schema", "") + ".*")
                                .filter(prefix -> !Catalog.isMetadata(prefix)
                                        && statement.tables().stream().allMatch(Catalog::isMetadata)))
                .toList();
        List<String> able = new ArrayList<>(sites);
        for (String name : named) {
            catalog.entries(name).forEach(shard -> able.removeIf(site -> !shard.allows(site)));
        }
        if (able.isEmpty()) {
            throw new RoutingRefusal("Of the clusters at " + sites + ", none is in the allowed_sites of "
                    + String.join(" and ", named) + ".");
        }
        return able;
    }

    private SortedMap<String, Double> tables(Statement statement) {
        OmittedTables omitted = new OmittedTables(statement);
        SortedMap<String, Double> tables = new TreeMap<>();
        Stream.of(
                        statement.tables().stream(),
                        omitted.certain.stream(),
                        omitted.possible.stream().filter(catalog::covers))
                .flatMap(names -> names)
                .filter(table -> !Catalog.isMetadata(table))
                .forEach(table -> tables.put(Catalog.normal(table), gb(table)));
        return tables;
    }

    private double gb(String table) {
        if (!catalog.covers(table)) {
            throw new RoutingRefusal("Tollgate's catalog does not say where " + table
                    + " is kept. Check the name, or ask the platform team to add it.");
        }
        return catalog.gb(table);
    }

    private List<Input> inputs(SortedMap<String, Double> tables, double gb, Size size) {
        List<Input> inputs = new ArrayList<>();
        tables.forEach((name, tableGb) -> {
            double share = gb == 0 ? 1.0 / tables.size() : tableGb / gb;
            inputs.addAll(catalog.inputs(name, null, tableGb * size.readShare(), share * size.cores(), 0));
        });
        return inputs;
    }
}
