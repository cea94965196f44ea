package dev.tollgate.trino;

import dev.tollgate.model.Catalog;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.sizing.Usage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Works out what a statement asks of Tollgate. */
record StatementDemand(RouterConfig config, Catalog catalog, Learner learner) {
    private static final double MAX_DURATION_S = 86_400;

    /** {@code readShare} is how much of its tables it reads. */
    private record Size(double cores, double durationS, double readShare) {}

    /** {@code able} are the sites whose clusters can take it. */
    Query query(String id, Statement statement, StatementNames names, List<String> able) {
        SortedMap<String, Double> tables = new TreeMap<>();
        if (!statement.touchesOnlyMetadata()) {
            names.tables().forEach(table -> tables.put(table, catalog.gb(table)));
        }
        double gb = tables.values().stream().mapToDouble(Double::doubleValue).sum();
        Size size = size(gb, learner.expect(id, statement, gb));
        return Query.builder(
                        id,
                        size.durationS(),
                        tables.isEmpty() ? List.of(Input.of(able, 0, size.cores())) : inputs(tables, gb, size))
                .tenant(statement.user())
                .labels(Map.of("engine", "trino", "statement", statement.type()))
                .maxWaitS(config.maxWaitS())
                .leaseS(config.leaseS())
                .computeSites(able)
                .singleSite(true)
                .build();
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

    private List<Input> inputs(SortedMap<String, Double> tables, double gb, Size size) {
        List<Input> inputs = new ArrayList<>();
        tables.forEach((name, tableGb) -> {
            double share = gb == 0 ? 1.0 / tables.size() : tableGb / gb;
            inputs.addAll(catalog.inputs(name, null, tableGb * size.readShare(), share * size.cores(), 0));
        });
        return inputs;
    }
}
