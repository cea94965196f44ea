package dev.tollgate.sparktrial;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.spark.SparkEnv;

/** Listings, schema inference and RDDs read files without a plan. The wards stay at sin, and the rotas at fra. */
record UnplannedReads(Trial trial, Analyst analyst) {
    private static final String SIN_HOST = "spark.trial.sinHost";
    private static final String WARDS = "wards/origin=sin/";
    private static final String ROTAS = "rotas/origin=fra/";

    /** More folders than Spark lists without a job. */
    private static final int BEDS = 40;

    /** As on real hosts, only the driver and the executor at sin have the wards mounted. */
    public static class Mounts extends RowTap.WatchedFiles {
        @Override
        public FileStatus[] listStatus(org.apache.hadoop.fs.Path folder) throws IOException {
            if (folder.toString().contains("/wards/")
                    && !SparkEnv.get().executorId().equals("driver")
                    && !RowTap.host().equals(SparkEnv.get().conf().get(SIN_HOST))) {
                throw new FileNotFoundException(folder + " is not mounted here.");
            }
            return super.listStatus(folder);
        }
    }

    static Map<String, String> settings(Trial trial) throws IOException {
        Map<String, String> settings = new HashMap<>(RowTap.watchingFiles(Files.createFile(log(trial)), Mounts.class));
        settings.put(SIN_HOST, trial.spark.host("sin"));
        Map.of("wards", "sin", "rotas", "fra").forEach((table, site) -> {
            String key = "spark.tollgate.folder." + table;
            settings.put(
                    key + ".path",
                    trial.lake.root().resolve(table + "/origin=" + site).toString());
            settings.put(key + ".sites", site);
            settings.put(key + ".allowedSites", site);
            settings.put(key + ".aggregatesMayLeave", "true");
        });
        return settings;
    }

    static void writeTables(Trial trial) {
        write(
                trial,
                "parquet",
                WARDS + "beds",
                "PARTITIONED BY (bed)",
                "id, int(id) AS bed FROM range(0, " + BEDS + ", 1, 1)");
        for (String format : List.of("orc", "csv", "json")) {
            write(trial, format, WARDS + format, "", "id FROM range(0, 6, 1, 3)");
            write(trial, format, ROTAS + format, "", "id FROM range(0, 6, 1, 3)");
        }
        write(trial, "parquet", WARDS + "wide", "", "id, 'x' AS extra FROM range(0, 6, 1, 3)");
        write(trial, "parquet", ROTAS + "wide", "", "id, 1.5 AS other FROM range(0, 6, 1, 3)");
        write(trial, "csv", "written/open", "", "id FROM range(0, 6, 1, 3)");
    }

    void run() throws IOException {
        listings();
        footers();
        readsOnTheDriver();
        rdds();
        checkSightings();
    }

    private void listings() {
        same("SELECT count(*), sum(bed) FROM parquet.`" + wards("beds") + "`");
        onBoth("CREATE TABLE beds USING parquet LOCATION '" + wards("beds") + "'");
        onBoth("MSCK REPAIR TABLE beds");
        same("SELECT count(*), sum(bed) FROM beds");
        // Spark takes a catalog's partition that it cannot see for an empty one.
        onBoth("CREATE TABLE added (id BIGINT, bed INT) USING parquet PARTITIONED BY (bed) LOCATION '" + wards("beds")
                + "'");
        onBoth(IntStream.range(0, BEDS)
                .mapToObj(bed -> "PARTITION (bed = " + bed + ")")
                .collect(Collectors.joining(" ", "ALTER TABLE added ADD ", "")));
        same("SELECT count(*), sum(bed) FROM added");
    }

    private void footers() {
        onBoth("CREATE TEMPORARY VIEW merged USING parquet OPTIONS (mergeSchema true, recursiveFileLookup true, path '"
                + folder("{wards,rotas}/*/wide") + "')");
        same("DESCRIBE merged");
        onBoth("CREATE TEMPORARY VIEW near USING orc OPTIONS (mergeSchema true, path '" + rotas("orc") + "')");
        same("SELECT sum(id) FROM near");
        same("SELECT sum(id) FROM orc.`" + rotas("orc") + "`");
        onBoth("ANALYZE TABLE beds COMPUTE STATISTICS");
        same("SELECT max(id) FROM beds");
    }

    private void readsOnTheDriver() {
        String orc = wards("orc");
        String advice = "Give the schema";
        refused("SELECT count(*) FROM orc.`" + orc + "`", advice);
        refused("SELECT (SELECT count(*) FROM orc.`" + folder("wa*/*/orc") + "`)", advice);
        refused("SELECT count(*) FROM IDENTIFIER('orc.`" + orc + "`')", advice);
        refused("CREATE TABLE inferred USING orc LOCATION '" + orc + "'", advice);
        refused("CREATE TEMPORARY VIEW inferred USING orc OPTIONS (PATH '" + orc + "')", advice);
        refused(Cells.LOAD_ORC.of(orc), advice);
        refused("SELECT count(*) FROM csv.`" + wards("csv") + "`", advice);
        refused("CREATE TABLE lines USING json OPTIONS (multiLine true) LOCATION '" + rotas("json") + "'", advice);
        refused("ADD FILE '" + rotas("csv") + "'", "into a copy");
        for (String format : List.of("orc", "csv", "json")) {
            onBoth("CREATE TABLE typed_" + format + " (id BIGINT) USING " + format + " LOCATION '" + wards(format)
                    + "'");
            same("SELECT sum(id) FROM typed_" + format);
        }
    }

    private void rdds() {
        for (Cells rdd :
                List.of(Cells.TEXT_FILE, Cells.BINARY_FILES, Cells.NEW_HADOOP_FILE, Cells.TEXT_FILE_AS_TABLE)) {
            refused(rdd.of(rotas("csv")), "cannot follow them into an RDD");
            same(rdd.of(folder("written/open")));
        }
    }

    private void checkSightings() throws IOException {
        List<RowTap.Sighting> all = RowTap.sightings(log(trial));
        Map.of("wards", "sin", "rotas", "fra").forEach((table, site) -> {
            Set<String> hosts = all.stream()
                    .filter(one -> one.table().equals(table))
                    .map(RowTap.Sighting::host)
                    .collect(Collectors.toSet());
            System.out.println("== the files of " + table + " were opened at " + hosts);
            trial.checks.that(hosts.equals(Set.of(trial.spark.host(site))), "they may be opened only at " + site);
        });
    }

    private static void write(Trial trial, String format, String table, String layout, String rows) {
        Path path = trial.lake.root().resolve(table);
        trial.reference.rows("CREATE TABLE made_" + Integer.toHexString(path.hashCode()) + " USING " + format + " "
                + layout + " LOCATION '" + path + "' AS SELECT " + rows);
    }

    private void onBoth(String sql) {
        trial.reference.rows(sql);
        String error = analyst.send("setup", sql).join().error();
        trial.checks.that(error.isEmpty(), sql + " failed: " + error);
    }

    private void same(String sql) {
        Analyst.Reply reply = analyst.send("same", sql).join();
        System.out.println("== " + sql + "\n   " + reply.rows() + reply.error());
        List<String> plain = trial.reference.rows(sql);
        trial.checks.that(reply.error().isEmpty() && reply.rows().equals(plain), "plain Spark gives " + plain);
    }

    private void refused(String sql, String why) {
        new Refusals(trial, analyst).refused(sql, why);
    }

    private String wards(String table) {
        return folder(WARDS + table);
    }

    private String rotas(String table) {
        return folder(ROTAS + table);
    }

    private String folder(String path) {
        return trial.lake.root().resolve(path).toString();
    }

    private static Path log(Trial trial) {
        return trial.processes.folder.resolve("sightings");
    }
}
