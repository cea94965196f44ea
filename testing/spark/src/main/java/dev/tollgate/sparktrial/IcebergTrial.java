package dev.tollgate.sparktrial;

import io.trino.tpch.TpchTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.lang3.StringUtils;

/** Three sites, each with an S3 store, a relay and executors, and TPC-H in Iceberg tables among their buckets. */
final class IcebergTrial {
    /** Each is a folder at every site. The rows under the second may not leave that site, though their sums may. */
    static final String OPEN = "tables";

    static final String RESTRICTED = "restricted";

    private static final String CATALOG = "spark.sql.catalog.lake";
    private static final String EXTENSIONS = "spark.sql.extensions";

    /** The others are sharded. */
    private static final Map<String, String> WHOLE_TABLES = Map.of(
            "customer", "fra", "nation", "fra", "region", "fra", "part", "iad", "partsupp", "iad", "supplier", "sin");

    final Processes processes;
    final Checks checks;
    final Stores stores;
    final SparkCluster spark;
    final Estate estate;
    final Analyst plain;
    final Analyst placed;
    private final Tpch tpch;

    IcebergTrial(Processes processes, Checks checks, double scale) throws Exception {
        this.processes = processes;
        this.checks = checks;
        System.out.println("Starting a store, Tollgate and Spark at each of " + Lake.SITES
                + ", and writing the tables, in " + processes.folder);
        stores = new Stores(processes);
        spark = new SparkCluster(processes);
        tpch = new Tpch(processes, scale);

        Map<String, String> settings = new HashMap<>(stores.settings());
        settings.putAll(Processes.UNTIMED);
        settings.putAll(Map.of(
                EXTENSIONS,
                "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
                CATALOG,
                "org.apache.iceberg.spark.SparkCatalog",
                CATALOG + ".type",
                "jdbc",
                CATALOG + ".uri",
                "jdbc:sqlite:" + processes.folder.resolve("catalog.db") + "?busy_timeout=120000",
                CATALOG + ".warehouse",
                Stores.path(Lake.HOME, OPEN),
                CATALOG + ".cache-enabled",
                "false",
                "spark.master",
                "local[2]"));
        plain = new Analyst(new DriverProcess(processes, "reference", List.of(), "127.0.0.1", settings, Driver.class));
        CompletableFuture<Void> ready = new CompletableFuture<>();
        CompletableFuture<Void> written =
                CompletableFuture.runAsync(() -> tpch.attach(plain)).runAfterBothAsync(ready, this::writeTables);

        List<Map<String, ?>> exposed = new ArrayList<>();
        for (String site : Lake.SITES) {
            for (String prefix : List.of(OPEN, RESTRICTED)) {
                String name = prefix + "-" + site;
                exposed.add(stores.exposure(name, site, prefix));
                settings.put("spark.tollgate.folder." + name + ".path", Stores.path(site, prefix));
                settings.put("spark.tollgate.folder." + name + ".sites", site);
            }
            settings.put("spark.tollgate.folder." + RESTRICTED + "-" + site + ".allowedSites", site);
            settings.put("spark.tollgate.folder." + RESTRICTED + "-" + site + ".aggregatesMayLeave", "true");
        }
        Lake.SITES.forEach(stores::await);
        ready.complete(null);
        estate = new Estate(processes, List.of(), 100, 0, Estate.USD_PER_GB, Map.of("folders", exposed));
        estate.settings(spark::host)
                .forEach((key, value) -> settings.merge(key, value, (first, second) -> first + "," + second));
        settings.put("spark.executor.extraClassPath", processes.target() + "/iceberg/*");
        settings.put("spark.tollgate.maxWaitSeconds", "120"); // On a busy machine, a site can be silent for seconds.
        settings.putAll(WatchedBuckets.settings(processes));
        settings.put(CATALOG + ".jdbc.init-catalog-tables", "false"); // Or a second driver leaves SQLite's file locked.
        Map.of(
                        "",
                        "org.apache.iceberg.spark.SparkCatalog",
                        ".type",
                        "rest",
                        ".io-impl",
                        "org.apache.iceberg.hadoop.HadoopFileIO",
                        ".uri",
                        new RestCatalog(settings.get(CATALOG + ".uri"), stores.settings()).url())
                .forEach((key, value) -> settings.put("spark.sql.catalog.rest" + key, value));
        placed = new Analyst(spark.driver("driver", Driver.class, settings));
        placed.awaitExecutors();
        written.join();
        placed.rows("USE lake.tpch");
    }

    void run(boolean shortForm) throws Exception {
        for (String number : (shortForm ? "6 3" : FarStatements.ALL).split(" ")) {
            compare("TPC-H " + number, tpch.statement(Integer.parseInt(number)));
        }
        IcebergChanges changes = new IcebergChanges(this);
        changes.run(shortForm);
        IcebergUpkeep.run(this, shortForm);
        new IcebergFaults(this, changes).run(shortForm);
        checks.that(estate.bill("").isEachReleasedOnce(), "not every reservation was released once");
    }

    void compare(String name, String sql) throws Exception {
        CompletableFuture<Analyst.Reply> right = plain.send(name, sql);
        Analyst.Reply reply = finish(begin(name, sql));
        checks.that(
                reply.error().isEmpty() && right.join().error().isEmpty(),
                reply.error() + right.join().error());
        checks.that(reply.rows().equals(right.join().rows()), "the result is not plain Spark's");
    }

    /** The full stop keeps one statement's label from being the start of another's. */
    CompletableFuture<Analyst.Reply> begin(String name, String sql) {
        System.out.println("\n== " + name);
        return placed.send(name + ".", sql);
    }

    /** Shows where it ran. */
    Analyst.Reply finish(CompletableFuture<Analyst.Reply> running) throws Exception {
        Analyst.Reply reply = running.join();
        Bill bill = estate.bill(reply.label());
        bill.placements().forEach(line -> System.out.println("   placed  " + line));
        System.out.printf(
                "   result  %s in %.1f s, and moved %s bytes%n",
                reply.error().isEmpty() ? reply.rows().size() + " rows" : StringUtils.abbreviate(reply.error(), 300),
                reply.seconds(),
                bill.measuredBytes());
        checks.that(reply.shuffledBytes() == 0, "Spark shuffled " + reply.shuffledBytes() + " bytes between sites");
        return reply;
    }

    /** A table takes new files wherever its write.data.path points, and keeps those that it has. */
    private void writeTables() {
        plain.rows("CREATE NAMESPACE lake.tpch");
        for (TpchTable<?> table : TpchTable.getTables()) {
            String name = table.getTableName();
            String create = "CREATE TABLE lake.tpch.%s USING iceberg LOCATION '%s/%1$s'"
                    .formatted(name, Stores.path(WHOLE_TABLES.getOrDefault(name, Lake.HOME), OPEN));
            if (WHOLE_TABLES.containsKey(name)) {
                plain.rows(create + " AS SELECT * FROM " + name);
            } else {
                plain.rows(create + " PARTITIONED BY (site) AS SELECT * FROM " + name + " LIMIT 0");
                for (String site : Lake.SITES) {
                    plain.rows("ALTER TABLE lake.tpch.%s SET TBLPROPERTIES ('write.data.path' = '%s/%1$s/data')"
                            .formatted(name, Stores.path(site, OPEN)));
                    plain.rows("INSERT INTO lake.tpch.%s SELECT * FROM %1$s WHERE site = '%s'".formatted(name, site));
                }
            }
            plain.rows("DROP VIEW " + name);
        }
        plain.rows("USE lake.tpch");
    }
}
