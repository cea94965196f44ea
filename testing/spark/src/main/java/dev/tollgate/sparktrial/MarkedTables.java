package dev.tollgate.sparktrial;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The tables of the random statements. All have the same columns, and each row's {@code s} names its table. */
final class MarkedTables {
    /** No statement has this in its text, so wherever it is seen, rows have been. */
    static final String MARK = "ROW~OF~";

    /** {@code allowedSites} is null if it may go anywhere. */
    record Table(String name, String format, int rows, List<String> sites, List<String> allowedSites) {
        Path path(Path lake) {
            return lake.resolve(name);
        }

        /** If not, even its definition is refused. */
        boolean reachesDriver() {
            return allowedSites == null || allowedSites.contains(Lake.HOME);
        }

        boolean hasArrays() {
            return !format.equals("csv");
        }

        String definition(Path lake) {
            return "CREATE OR REPLACE TEMPORARY VIEW " + name + " (id BIGINT, k INT, v BIGINT, s STRING,"
                    + (hasArrays() ? " tags ARRAY<INT>," : "") + " price DECIMAL(9, 2), origin STRING, day INT) USING "
                    + format + " OPTIONS (path '" + path(lake) + "')";
        }

        /** Keys are skewed, and some of each column are null. */
        String insertion(Path lake) {
            return """
                    CREATE TABLE made_%1$s USING %2$s PARTITIONED BY (origin, day) LOCATION '%3$s' AS SELECT id,
                      CASE pmod(hash(id, '%1$s'), 20) WHEN 0 THEN NULL WHEN 1 THEN 7 ELSE pmod(hash(id, 1, '%1$s'), 120) END AS k,
                      nullif(bigint(pmod(hash(id, 2), 200) - 50), 0) AS v,
                      '%4$s%1$s~' || pmod(hash(id, 3), 40) AS s, %5$s
                      CAST(pmod(hash(id, 4), 100000) / 100 AS DECIMAL(9, 2)) AS price,
                      element_at(split('%6$s', ','), 1 + pmod(hash(id, 5), %7$d)) AS origin, int(id %% 2) AS day
                    FROM range(0, %8$d, 1, 2)""".formatted(
                            name,
                            format,
                            path(lake),
                            MARK,
                            hasArrays() ? "array_repeat(int(id % 5), int(id % 3)) AS tags," : "",
                            String.join(",", sites),
                            sites.size(),
                            rows);
        }
    }

    static final List<Table> OPEN = List.of(
            new Table("orders", "parquet", 600, Lake.SITES, null),
            new Table("events", "orc", 400, List.of("iad", "sin"), null),
            new Table("notes", "csv", 150, List.of("fra", "iad"), null),
            new Table("codes", "json", 12, List.of("sin"), null));

    /** The cheapest route of claims would cross iad, and patients may not even reach the driver. */
    static final List<Table> RESTRICTED = List.of(
            new Table("people", "parquet", 60, List.of("fra"), List.of("fra")),
            new Table("claims", "parquet", 200, List.of("fra", "sin"), List.of("fra", "sin")),
            new Table("patients", "parquet", 60, List.of("sin"), List.of("sin")));

    /** Large enough that work always goes to it. The others are as cheap to fetch. */
    static final Table ARCHIVE = new Table("archive", "parquet", 200_000, List.of("iad", "sin"), null);

    /** The planted leak: it should stay at fra, but the extension is not told. */
    static final Table UNGUARDED = new Table("unguarded", "parquet", 20, List.of("fra"), List.of("fra"));

    private MarkedTables() {}

    static List<Table> all() {
        List<Table> all = new ArrayList<>(OPEN);
        all.addAll(RESTRICTED);
        all.add(ARCHIVE);
        all.add(UNGUARDED);
        return all;
    }

    static List<Lake.Folder> folders(Path lake) {
        return all().stream()
                .flatMap(table -> table.sites().stream()
                        .map(site -> new Lake.Folder(
                                table.name() + "-" + site, table.path(lake).resolve("origin=" + site), List.of(site))))
                .toList();
    }

    static Map<String, String> residencyRules() {
        Map<String, String> settings = new TreeMap<>();
        for (Table table : RESTRICTED) {
            for (String site : table.sites()) {
                settings.put(
                        "spark.tollgate.folder." + table.name() + "-" + site + ".allowedSites",
                        String.join(",", table.allowedSites()));
            }
        }
        return settings;
    }
}
