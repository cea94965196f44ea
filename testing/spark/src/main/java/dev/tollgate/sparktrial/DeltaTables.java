package dev.tollgate.sparktrial;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Delta's commands find the files to rewrite by {@code input_file_name()}, and write without Spark's own command. */
record DeltaTables(Trial trial) {
    private static final String EXTENSIONS = "spark.sql.extensions";
    static final Map<String, String> DELTA = Map.of(
            EXTENSIONS,
            "io.delta.sql.DeltaSparkSessionExtension",
            "spark.sql.catalog.spark_catalog",
            "org.apache.spark.sql.delta.catalog.DeltaCatalog",
            "spark.databricks.delta.snapshotPartitions",
            "2");

    private static final String SOME = "SELECT id, weight_kg FROM shipments WHERE day = 1 AND weight_kg > ";
    private static final String CONTENTS = "SELECT count(*), sum(id), sum(weight_kg) FROM parcels";
    static final List<String> CHANGES = List.of(
            "INSERT INTO parcels VALUES (-1, 1)",
            "DELETE FROM parcels WHERE weight_kg = 995",
            "UPDATE parcels SET weight_kg = 0 WHERE id % 2 = 0",
            "MERGE INTO parcels p USING (" + SOME + "980) s ON p.id = s.id"
                    + " WHEN MATCHED AND s.weight_kg > 997 THEN DELETE WHEN NOT MATCHED THEN INSERT *");

    private static final List<String> UPKEEP = List.of(
            "OPTIMIZE %s",
            "ALTER TABLE %s ADD COLUMN note STRING",
            "RESTORE TABLE %s TO VERSION AS OF 0",
            "VACUUM %s",
            "REPLACE TABLE %s USING delta AS SELECT 1 AS id");

    void run() throws Exception {
        Map<String, String> local = new HashMap<>(DELTA);
        local.put("spark.master", "local[2]");
        Analyst plain = new Analyst(
                new DriverProcess(trial.processes, "plain-delta", List.of(), "127.0.0.1", local, Driver.class));
        trial.lake.attach(plain);
        Map<String, String> settings = new HashMap<>(DELTA);
        settings.put(EXTENSIONS, DELTA.get(EXTENSIONS) + ",dev.tollgate.spark.TollgateExtension");
        settings.put("spark.tollgate.folder.readings-fra.allowedSites", "fra");
        Analyst placed = trial.placed(settings);

        Path written = trial.lake.root().resolve("written");
        plain.rows(create("parcels", written.resolve("plain")) + SOME + 990);
        placed.rows(create("parcels", written.resolve("placed")) + SOME + 990);
        for (String sql : CHANGES) {
            Analyst.Reply reply = placed.send(sql, sql).join();
            System.out.println("== " + sql + "\n   " + reply.rows() + reply.error());
            trial.checks.that(reply.rows().equals(plain.rows(sql)), "it did not change as many rows as plain Spark");
            trial.checks.that(placed.rows(CONTENTS).equals(plain.rows(CONTENTS)), "the table is not plain Spark's");
        }

        Path abroad = trial.lake.root().resolve("customers/delta");
        refused(placed, create("abroad", abroad) + SOME + 990, "is kept at [iad]");
        trial.checks.that(!Files.exists(abroad), "something was written to a folder at iad");
        newTablesAbroad(placed, abroad.getParent());
        plain.rows(create("abroad", abroad) + SOME + 990);
        placed.rows("CREATE TABLE named USING delta LOCATION '" + abroad + "'");
        refused(placed, "DELETE FROM delta.`" + abroad + "` WHERE weight_kg = 995", "is kept at [iad]");
        plain.rows("INSERT INTO abroad VALUES (-1, 1)"); // To restore the present version would do nothing.
        for (String upkeep : UPKEEP) {
            placed.rows(upkeep.formatted("parcels"));
            refused(placed, upkeep.formatted("delta.`" + abroad + "`"), "is kept at [iad]");
        }
        placed.rows("DESCRIBE HISTORY delta.`" + abroad + "`");
        refused(placed, "INSERT INTO delta.`" + abroad + "` " + SOME + 990, "is kept at [iad]");
        refused(
                placed,
                create("loose", written.resolve("loose")) + "SELECT seq FROM readings WHERE origin = 'fra' AND day = 1",
                "readings-fra may reach only [fra]");
        Path files = written.resolve("files");
        plain.rows("CREATE TABLE files USING parquet LOCATION '" + files + "' AS SELECT id FROM range(7)");
        trial.checks.that(
                placed.rows(Cells.CONVERT_TO_DELTA.of(files.toString())).equals(List.of("7")),
                "a table at the driver's site was not converted");
        homeIsFullAfterACommit(placed, written.resolve("crowded"));
    }

    private void newTablesAbroad(Analyst placed, Path abroad) {
        Path folder = abroad.resolve("_far/t");
        placed.rows("CREATE DATABASE far LOCATION '" + folder.getParent() + "'");
        for (String verb : List.of("CREATE TABLE ", "CREATE OR REPLACE TABLE ")) {
            for (String name : List.of("far.t", "delta.`" + folder + "`")) {
                refused(placed, verb + name + " USING delta AS SELECT 1 AS id", "is kept at [iad]");
                refused(placed, verb + name + " (id INT) USING delta", "is kept at [iad]");
            }
            refused(placed, verb + "t (id INT) USING delta LOCATION '" + folder + "'", "is kept at [iad]");
        }
        trial.checks.that(!Files.exists(folder), "a table was made in a folder at iad");
    }

    /** An empty table takes no query until its commit is made. Without a checksum, Delta then reads its log. */
    private void homeIsFullAfterACommit(Analyst placed, Path folder) throws Exception {
        String label = "the driver's site is full after a commit";
        placed.rows("SET spark.tollgate.maxWaitSeconds = 0");
        placed.rows("SET spark.databricks.delta.writeChecksumFile.enabled = false");
        String other = trial.estate.hold("other", Lake.HOME, Estate.CORES);
        CompletableFuture<Analyst.Reply> running =
                placed.send(label, "CREATE TABLE crowded (id INT) USING delta LOCATION '" + folder + "'");
        Processes.await("it to wait", () -> trial.estate.hasWaiting() || running.isDone());
        trial.checks.that(Files.exists(folder.resolve("_delta_log/00000000000000000000.json")), "it made no commit");
        trial.checks.that(!running.isDone(), "it did not wait for room");
        refused(placed, "INSERT INTO parcels VALUES (1)", "did not admit the query");
        trial.estate.release(other);
        System.out.println("== " + label + "\n   " + running.join().error());
        trial.checks.that(running.join().error().isEmpty(), "it was refused after its commit");
    }

    private static String create(String table, Path folder) {
        return "CREATE TABLE " + table + " USING delta LOCATION '" + folder + "' AS ";
    }

    private void refused(Analyst analyst, String sql, String why) {
        String error = analyst.send("refused", sql).join().error();
        System.out.println("== " + sql + "\n   " + error);
        trial.checks.that(error.contains(why), "it was not refused with '" + why + "'");
    }
}
