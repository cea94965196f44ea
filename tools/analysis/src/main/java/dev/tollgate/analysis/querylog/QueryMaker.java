package dev.tollgate.analysis.querylog;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Catalog;
import dev.tollgate.model.Input;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Query;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Works out what a logged query would have asked of Tollgate.
 *
 * @param resultSite for the queries whose log names no site. With none, their output is left out.
 * @param singleSite whether all of a query's work must run at one site
 */
public record QueryMaker(
        Catalog catalog, TeamsFile teams, @Nullable String resultSite, boolean singleSite, double maxWaitS) {
    /** Logs round short times to zero, and the query's rates are found by dividing by its time. */
    private static final double UNTIMED_S = 1;

    /** All that a query reads of one table. */
    private record Read(double gb, @Nullable Integer days) {
        Read plus(Read other) {
            return new Read(gb + other.gb, days == null || other.days == null ? null : Math.max(days, other.days));
        }
    }

    /** Null if the query read no table. */
    @Nullable
    Query query(LoggedQuery logged) {
        Map<String, Read> reads = reads(logged);
        if (reads.isEmpty()) {
            return null;
        }
        if (logged.runsS() < 0) {
            throw new InvalidInputException("", "ends before it starts. Correct its times.");
        }
        double durationS = logged.runsS() == 0 ? UNTIMED_S : Math.max(logged.runsS(), 0.001);
        String site = logged.site() != null ? logged.site() : resultSite;
        double total = reads.values().stream().mapToDouble(Read::gb).sum();
        List<Input> inputs = new ArrayList<>();
        reads.forEach((table, read) -> {
            double share = total == 0 ? 1.0 / reads.size() : read.gb() / total;
            inputs.addAll(catalog.inputs(
                    table,
                    read.days(),
                    logged.gb() == null ? read.gb() : share * logged.gb(),
                    share * logged.cpuS() / durationS,
                    site == null ? 0 : share * logged.outputGb()));
        });
        String user = logged.user();
        String team = user == null ? null : teams.of(user);
        String named = team != null ? team : logged.tenant();
        return Query.builder(
                        site == null || logged.id().contains("@") ? logged.id() : logged.id() + "@" + site,
                        durationS,
                        inputs)
                .value(logged.value())
                .tenant(named != null ? named : requireNonNullElse(user, Query.DEFAULT_TENANT))
                .labels(user == null || team == null ? Map.of() : Map.of("user", user))
                .resultSite(site)
                .maxWaitS(maxWaitS)
                .singleSite(singleSite)
                .build();
    }

    /** Shares the memory among the inputs as their cores are. */
    static Query withMemory(Query query, double gb) {
        double cores = query.cores();
        return query.withInputs(query.inputs().stream()
                .map(input -> input.withResources(Map.of(
                        NamedResources.MEMORY_GB,
                        gb * (cores == 0 ? 1.0 / query.inputs().size() : input.cores() / cores))))
                .toList());
    }

    /** By table. The catalog gives the sizes that the log lacks. */
    private Map<String, Read> reads(LoggedQuery logged) {
        Map<String, Read> reads = new LinkedHashMap<>();
        for (LoggedQuery.Scan scan : logged.scans()) {
            List<String> tables = scan.tables().stream()
                    .map(Catalog::normal)
                    .filter(table -> !Catalog.isMetadata(table))
                    .toList();
            double usual = tables.stream().mapToDouble(this::usualGb).sum();
            for (String table : tables) {
                double share = usual == 0 ? 1.0 / tables.size() : usualGb(table) / usual;
                reads.merge(
                        table,
                        new Read(scan.gb() == null ? usualGb(table) : share * scan.gb(), scan.days()),
                        Read::plus);
            }
        }
        return reads;
    }

    private double usualGb(String table) {
        if (!catalog.covers(table)) {
            throw new InvalidInputException(
                    "", "reads '" + table + "', which the catalog lacks. Add it, or a prefix of it that ends in .*");
        }
        return catalog.gb(table);
    }
}
