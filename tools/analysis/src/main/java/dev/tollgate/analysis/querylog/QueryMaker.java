package dev.tollgate.analysis.querylog;

import dev.tollgate.model.Catalog;
import dev.tollgate.model.Input;
import dev.tollgate.model.InvalidInputException;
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
public record QueryMaker(Catalog catalog, @Nullable String resultSite, boolean singleSite, double maxWaitS) {
    /** Logs round short times to zero, and the query's rates are found by dividing by its time. */
    private static final double UNTIMED_S = 1;

    /** Null if the query read no table. */
    @Nullable
    Query query(LoggedQuery logged) {
        Map<String, Double> sizes = sizes(logged);
        if (sizes.isEmpty()) {
            return null;
        }
        if (logged.runsS() < 0) {
            throw new InvalidInputException("", "ends before it starts. Correct its times.");
        }
        double durationS = logged.runsS() == 0 ? UNTIMED_S : Math.max(logged.runsS(), 0.001);
        String site = logged.site() != null ? logged.site() : resultSite;
        double total = sizes.values().stream().mapToDouble(gb -> gb).sum();
        List<Input> inputs = new ArrayList<>();
        sizes.forEach((table, gb) -> {
            double share = total == 0 ? 1.0 / sizes.size() : gb / total;
            inputs.add(entry(table)
                    .input(
                            table,
                            logged.gb() == null ? gb : share * logged.gb(),
                            share * logged.cpuS() / durationS,
                            site == null ? 0 : share * logged.outputGb()));
        });
        return new Query(
                site == null || logged.id().contains("@") ? logged.id() : logged.id() + "@" + site,
                durationS,
                logged.value(),
                logged.tenant(),
                Map.of(),
                site,
                maxWaitS,
                null,
                Query.DEFAULT_LEASE_S,
                null,
                singleSite,
                inputs);
    }

    /** By table. The catalog gives the sizes that the log lacks. */
    private Map<String, Double> sizes(LoggedQuery logged) {
        Map<String, Double> sizes = new LinkedHashMap<>();
        for (LoggedQuery.Scan scan : logged.scans()) {
            String table = Catalog.normal(scan.table());
            if (!Catalog.isMetadata(table)) {
                Catalog.Table entry = entry(table);
                sizes.merge(table, scan.gb() == null ? entry.gb() : scan.gb(), Double::sum);
            }
        }
        return sizes;
    }

    private Catalog.Table entry(String table) {
        Catalog.Table entry = catalog.find(table);
        if (entry == null) {
            throw new InvalidInputException(
                    "", "reads '" + table + "', which the catalog lacks. Add it, or a prefix of it that ends in .*");
        }
        return entry;
    }
}
