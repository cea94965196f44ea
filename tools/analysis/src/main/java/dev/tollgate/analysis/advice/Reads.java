package dev.tollgate.analysis.advice;

import dev.tollgate.model.Catalog;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** How much some queries read of each table, and for where. It shows whether a sample is like its trace. */
final class Reads {
    /** The share of all bytes by which a sample may be wrong about which tables are read. */
    private static final double MOST_ERROR = 0.1;

    private record Kind(
            String table,
            @Nullable List<String> computeSites,
            @Nullable String resultSite,
            @Nullable Integer days) {}

    private final Map<Kind, Double> gbByKind = new HashMap<>();
    private final Map<String, Double> gbByTable = new TreeMap<>();

    void add(Query query) {
        for (Input input : query.inputs()) {
            String table = Catalog.normal(TableNames.of(query, input));
            gbByTable.merge(table, input.gb(), Double::sum);
            if (!table.isEmpty()) {
                gbByKind.merge(
                        new Kind(table, query.computeSites(), query.resultSite(), input.days()),
                        input.gb(),
                        Double::sum);
            }
        }
    }

    /** The sample covers that share of the time. */
    boolean areLike(Reads sample, double share) {
        double gb = 0;
        double wrongGb = 0;
        for (var table : gbByTable.entrySet()) {
            gb += table.getValue();
            wrongGb += Math.abs(sample.gbByTable.getOrDefault(table.getKey(), 0.0) / share - table.getValue());
        }
        return wrongGb <= MOST_ERROR * gb;
    }

    /** The tables with a kind of read of which the sample has under half its share. */
    Set<String> tablesMissedBy(Reads sample, double share) {
        Set<String> missed = new TreeSet<>();
        gbByKind.forEach((kind, gb) -> {
            if (sample.gbByKind.getOrDefault(kind, 0.0) < share * gb / 2) {
                missed.add(kind.table);
            }
        });
        return missed;
    }
}
