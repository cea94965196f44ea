package dev.tollgate.sparktrial;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Delta's commands find the files to rewrite by {@code input_file_name()}, and write without Spark's own command. */
record DeltaTables(Trial trial) {
    private static final String EXTENSIONS = "spark.sql.extensions";
    private static final Map<String, String> DELTA = Map.of(
            EXTENSIONS,
            "io.delta.sql.DeltaSparkSessionExtension",
            "spark.sql.catalog.spark_catalog",
            "org.apache.spark.sql.delta.catalog.DeltaCatalog",
            "spark.databricks.delta.snapshotPartitions",
            "2");

    private static final String SOME = "SELECT id, weight_kg FROM shipments WHERE day = 1 AND weight_kg > ";
    private static final String CONTENTS = "SELECT count(*), sum(id), sum(weight_kg) FROM parcels";
    private static final List<String> CHANGES = List.of(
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
        plain.rows(create("abroad", abroad) + SOME + 990);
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
