package dev.tollgate.sparktrial;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** What must be refused, or kept to some sites, and what a refusal must leave untouched. */
record Refusals(Trial trial, Analyst analyst) {
    static final String BUCKETS = "spark.sql.sources.bucketing.enabled";

    private static final String HEAVY =
            "SELECT id, customer_id, weight_kg, carrier FROM shipments WHERE day = 1 AND weight_kg > 990";

    private static final String CONTENTS = "SELECT count(*), sum(id) FROM ";
    private static final String AT_SIN = " FROM readings WHERE origin = 'sin' AND day = 1";

    /** The readings and parcels at sin may leave as aggregates, and the visits at iad not at all. The secrets stay at fra. */
    static Map<String, String> settings(Lake lake) {
        Map<String, String> folders = new HashMap<>(Map.of(
                "readings-sin.allowedSites", "sin",
                "readings-sin.aggregatesMayLeave", "true",
                "parcels-sin.allowedSites", "sin",
                "parcels-sin.aggregatesMayLeave", "true",
                "visits-iad.allowedSites", "iad",
                "secrets.allowedSites", "fra"));
        Map.of("secrets", "fra", "parcels/origin=fra", "fra", "parcels/origin=sin", "sin", "visits/origin=iad", "iad")
                .forEach((path, site) -> {
                    String name = path.replace("/origin=", "-");
                    folders.put(name + ".path", lake.root().resolve(path).toString());
                    folders.put(name + ".sites", site);
                });
        Map<String, String> settings = new HashMap<>();
        folders.forEach((key, value) -> settings.put("spark.tollgate.folder." + key, value));
        return settings;
    }

    static void writeTables(Trial trial) throws IOException {
        Path root = trial.lake.root();
        Files.createDirectories(root.resolve("secrets"));
        trial.reference.rows(
                "CREATE TABLE parcels USING parquet PARTITIONED BY (origin) LOCATION '" + root.resolve("parcels")
                        + "' AS SELECT id, if(id < 10, 'fra', 'sin') AS origin FROM range(0, 30, 1, 1)");
        trial.reference.rows("CREATE TABLE visits USING parquet PARTITIONED BY (origin, who) LOCATION '"
                + root.resolve("visits") + "' AS SELECT 1 AS id, 'iad' AS origin, 'ada' AS who");
    }

    void run() throws Exception {
        unseenFolder();
        rowsThatStayAtHome();
        readPastItsEstimate();
        rowsThatStayAbroad();
        namesThatStayAbroad();
        restrictedBuckets();
        changesToOneCopy();
        refusedWrites();
    }

    private void unseenFolder() throws IOException {
        Path parcels = trial.lake.root().resolve("parcels");
        Path shard = parcels.resolve("origin=sin");
        Path elsewhere = Files.move(shard, trial.lake.root().resolve("unmounted"));
        refused("SELECT count(*) FROM parquet.`" + parcels + "`", "sees nothing in");
        String files = Cells.INPUT_FILES.of("SELECT * FROM parquet.`" + parcels + "`");
        refused(files, "sees nothing in");
        Files.createDirectory(shard);
        refused("SELECT count(*) FROM parquet.`" + parcels + "/origin=*`", "sees nothing in");
        Path added = Files.createDirectory(shard.resolve("day=1"));
        refused("SELECT count(*) FROM parquet.`" + parcels + "/origin=*`", "sees nothing in");
        Files.delete(added);
        refused(Cells.TEXT_FILE.of(parcels + "/origin=*"), "is kept at [sin]");
        refused(Cells.TEXT_FILE.of(shard.toString()), "is kept at [sin]");
        analyst.rows("CREATE TEMPORARY VIEW early (id BIGINT) USING parquet OPTIONS (path '" + parcels + "')");
        Files.delete(shard);
        Files.move(elsewhere, shard);
        refused("SELECT count(*) FROM early", "Make the view or DataFrame again");
        trial.checks.that(analyst.rows(files).equals(trial.reference.rows(files)), "those are not plain Spark's files");
        same("SELECT count(*) FROM parquet.`" + parcels + "`", Set.of("fra", "sin"));
    }

    private void rowsThatStayAtHome() {
        String secrets = "CREATE TABLE secrets USING parquet LOCATION '"
                + trial.lake.root().resolve("secrets/s") + "'";
        trial.reference.rows(secrets + " AS SELECT int(id) AS id FROM range(0, 20, 1, 1)");
        analyst.rows(secrets);
        String shipments = "SELECT count(*) FROM shipments s WHERE day = 1 AND customer_id ";
        same(shipments + "IN (SELECT id FROM secrets)", Set.of("fra"));
        same(shipments + "= (SELECT max(id) FROM secrets)", Set.of("fra"));
        same("CACHE TABLE kept AS SELECT id + 1 AS id FROM secrets", Set.of("fra"));
        same(shipments + "IN (SELECT id FROM kept)", Set.of("fra"));
        same(Driver.AS_ITERATOR + "SELECT id FROM secrets ORDER BY id", Set.of("fra"));
        for (Analyst side : List.of(analyst, trial.reference)) {
            side.rows("DECLARE VARIABLE one INT");
            side.rows("SET VARIABLE one = (SELECT max(id) FROM customers)");
        }
        same(shipments + "= one AND customer_id NOT IN (SELECT id FROM secrets)", Set.of("fra"));
        refused("SET VARIABLE one = (SELECT max(id) FROM secrets)", "into a variable");
        refused(Driver.AS_RDD + "SELECT id FROM secrets", "cannot follow them");
        refused(Cells.CACHE_TWO_COPIES.of("SELECT -id FROM secrets"), "second cached copy");
        refused(create("written/copy") + "SELECT id FROM secrets", "rules are looser");
        analyst.rows(create("secrets/copy") + "SELECT id FROM secrets");
    }

    /** The largest file says that the column is small, and the join must read it from iad. The relay then refuses. */
    private void readPastItsEstimate() throws Exception {
        String table = "CREATE TABLE uneven USING parquet LOCATION '"
                + trial.lake.root().resolve("customers/uneven") + "'";
        trial.reference.rows(table + " AS SELECT if(id < 100000, 0, xxhash64(id)) AS wanted,"
                + " if(id < 100000, md5(string(id)), '') AS other FROM range(0, 200000, 1, 2)");
        analyst.rows(table);
        String sql = "SELECT count(*) FROM uneven WHERE pmod(wanted, 50) IN (SELECT id FROM secrets)";
        same(sql, Set.of("fra"));
        trial.checks.that(trial.estate.bill(sql).repeatsAStage(), "it was not resized");
    }

    private void rowsThatStayAbroad() {
        String stay = "readings-sin may reach only [sin]";
        refused("SELECT *" + AT_SIN + " LIMIT 3", stay);
        refused(create("written/taken") + "SELECT *" + AT_SIN + " AND celsius = 1", stay);
        refused("SELECT size(collect_list(checksum))" + AT_SIN + " AND celsius = 1", stay);
        refused("SELECT count(*), size(collect_list(DISTINCT checksum))" + AT_SIN + " AND celsius = 1", stay);
        same("SELECT seq, count(*), avg(celsius)" + AT_SIN + " GROUP BY 1 ORDER BY 1", Set.of("fra", "sin"));
        // Such a join looks for unmatched rows by a job of its own, which the driver must see.
        refused(
                "SELECT /*+ MERGE(b) */ count(*) FROM (SELECT coalesce(r.seq, v.least) AS seq FROM (SELECT *" + AT_SIN
                        + ") r FULL JOIN VALUES (5), (500) v(least) ON r.celsius > v.least) a JOIN (SELECT *" + AT_SIN
                        + " AND shipment_id < 9) b USING (seq)",
                stay);
        same("SELECT count(DISTINCT shipment_id)" + AT_SIN, Set.of("fra", "sin"));
        same(
                "SELECT /*+ BROADCAST(hot) */ count(*) FROM (SELECT *" + AT_SIN + ") JOIN (SELECT shipment_id" + AT_SIN
                        + " AND celsius = 29) hot USING (shipment_id)",
                Set.of("fra", "sin"));
    }

    private void namesThatStayAbroad() {
        Path visits = trial.lake.root().resolve("visits");
        String stay = "visits-iad may reach only [iad]";
        refused("SELECT count(*) FROM parquet.`" + visits + "`", stay);
        refused(Cells.INPUT_FILES.of("SELECT * FROM parquet.`" + visits + "`"), stay);
        refused("CREATE TABLE visits USING parquet LOCATION '" + visits + "'", stay);
    }

    private void restrictedBuckets() {
        String table = "CREATE TABLE buckets%s USING parquet CLUSTERED BY (k) INTO 4 BUCKETS LOCATION '"
                + trial.lake.root().resolve("readings/origin=sin/_buckets/t") + "'";
        trial.reference.rows(table.formatted("") + " AS SELECT id, id % 37 AS k FROM range(0, 500, 1, 1)");
        analyst.rows(table.formatted(" (id BIGINT, k BIGINT)"));
        String sums = "SELECT sum(id), k FROM buckets GROUP BY k";
        for (Cells later : List.of(Cells.COUNT_KEPT_RDD, Cells.SAMPLE_LATER, Cells.SAMPLE_CHECKPOINT_AFTER_A_RUN)) {
            refused(later.of(sums), BUCKETS + "=false");
        }
        for (Analyst side : List.of(analyst, trial.reference)) {
            side.rows("SET " + BUCKETS + "=false");
            side.rows("SET spark.sql.adaptive.enabled=false");
        }
        same(Cells.COUNT_KEPT_RDD.of(sums + " SORT BY k"), Set.of("fra", "sin"));
        same(Cells.SAMPLE_LATER.of(sums + " SORT BY k"), Set.of("fra", "sin"));
        same(Cells.SAMPLE_CHECKPOINT_AFTER_A_RUN.of(sums + " SORT BY k"), Set.of("fra", "sin"));
    }

    /** Spark drops a table before it plans the query that {@code saveAsTable} puts in its place. */
    private void changesToOneCopy() throws IOException {
        Path copied = trial.lake.root().resolve("customers/_copied");
        analyst.rows("CREATE DATABASE theirs LOCATION '" + copied + "'");
        analyst.rows("CREATE TABLE theirs.saved (id CHAR(1)) USING csv");
        Files.writeString(copied.resolve("saved/rows.csv"), "1\n");
        refused(Cells.OVERWRITE_THEIR_TABLE.of(HEAVY), "is kept at [iad]");
        refused("TRUNCATE TABLE theirs.saved", "is kept at [iad]");
        trial.checks.that(analyst.rows("SELECT id FROM theirs.saved").equals(List.of("1")), "the table has changed");
    }

    private void refusedWrites() throws IOException {
        Path mine = trial.lake.root().resolve("written/mine");
        analyst.rows("CREATE DATABASE mine LOCATION '" + mine + "'");
        analyst.rows("INSERT OVERWRITE heavy " + HEAVY);
        analyst.rows(Cells.OVERWRITE_SAVED_TABLE.of(HEAVY));
        List<String> before = analyst.rows(CONTENTS + "heavy");

        String columns = " SELECT id, customer_id, weight_kg, carrier";
        refused(
                "FROM (" + HEAVY + " AND carrier = 'ant') INSERT OVERWRITE heavy" + columns + " INSERT INTO mine.saved"
                        + columns,
                "a statement of its own");
        analyst.rows("SET spark.tollgate.maxUsd = 0");
        refused("INSERT OVERWRITE heavy " + HEAVY, "over_budget");
        refused(Cells.OVERWRITE_SAVED_TABLE.of(HEAVY), "over_budget");
        refused(Cells.WRITE_NEW_FOLDER.of(HEAVY), "over_budget");
        analyst.rows("CREATE VIEW mine.viewed AS SELECT 1 AS id");
        refused(Cells.OVERWRITE_VIEW.of(HEAVY), "over_budget");
        succeeds("DROP VIEW mine.viewed");
        refused(Cells.OVERWRITE_SAVED_TABLE_BY_JDBC.of(HEAVY), "before Tollgate has admitted");
        refused(Cells.OVERWRITE_BY_JDBC.of(HEAVY), "before Tollgate has admitted");
        analyst.rows("RESET spark.tollgate.maxUsd");
        refused(Cells.OVERWRITE_SAVED_TABLE.of(HEAVY + " AND raise_error(carrier) IS NULL"), "USER_RAISED");
        trial.estate.kill("relay", "iad");
        refused("INSERT OVERWRITE heavy " + HEAVY, "which is down");
        trial.estate.tollgate("up");

        for (String table : List.of("heavy", "mine.saved")) {
            analyst.send("refresh", "REFRESH TABLE " + table).join();
            Analyst.Reply after = analyst.send("after", CONTENTS + table).join();
            trial.checks.that(
                    after.rows().equals(before),
                    table + " held " + before + ", and now " + after.rows() + after.error());
        }
        succeeds(Cells.WRITE_NEW_FOLDER.of(HEAVY));
        succeeds(Cells.OVERWRITE_SAVED_TABLE.of(HEAVY + " AND carrier = 'ant'"));
        try (Stream<Path> tables = Files.list(mine)) {
            trial.checks.that(tables.count() == 1, "the files of a table that was overwritten are still there");
        }
    }

    private String create(String folder) {
        return "CREATE TABLE " + folder.replace('/', '_') + " USING parquet LOCATION '"
                + trial.lake.root().resolve(folder) + "' AS ";
    }

    void refused(String sql, String why) {
        String error = analyst.send("refused", sql).join().error();
        System.out.println("== " + sql + "\n   " + error);
        trial.checks.that(error.contains(why), "it was not refused with '" + why + "'");
    }

    private void succeeds(String sql) {
        String error = analyst.send("allowed", sql).join().error();
        trial.checks.that(error.isEmpty(), sql + " failed: " + error);
    }

    /** Plain Spark's rows, from tasks at those sites alone. */
    private void same(String sql, Set<String> sites) {
        Analyst.Reply reply = analyst.send(sql, sql).join();
        System.out.println(
                "== " + sql + "\n   " + reply.rows().stream().limit(3).toList());
        trial.checks.that(
                reply.error().isEmpty() && reply.rows().equals(trial.reference.rows(sql)),
                "the result is not plain Spark's. " + reply.error());
        trial.checks.that(
                sites.stream()
                        .map(trial.spark::host)
                        .toList()
                        .containsAll(reply.tasksAtOnce().keySet()),
                "tasks ran at " + reply.tasksAtOnce().keySet() + ", and may run only at " + sites);
    }
}
