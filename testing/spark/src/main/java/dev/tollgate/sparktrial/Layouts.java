package dev.tollgate.sparktrial;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** A write has plain Spark's files and order, where its query chose them. */
record Layouts(Trial trial, Analyst analyst) {
    private static final String SOME = " FROM shipments WHERE day = 1 AND weight_kg < 40";

    void run() throws IOException {
        for (Analyst side : List.of(analyst, trial.reference)) {
            side.rows("SET spark.sql.adaptive.enabled = false");
        }
        String byHiddenKey =
                "SELECT nullif(customer_id % 5, 3) AS grade, concat('item', id)" + SOME + " ORDER BY grade DESC, id";
        String coalesced = "SELECT /*+ COALESCE(3) */ * FROM (SELECT id" + SOME + " ORDER BY id)";
        for (String sorted : List.of(byHiddenKey, coalesced)) {
            List<String> lines =
                    files(analyst, sorted).stream().flatMap(List::stream).toList();
            System.out.println("== " + sorted + "\n   " + lines.size() + " lines");
            trial.checks.that(
                    lines.equals(files(trial.reference, sorted).stream()
                            .flatMap(List::stream)
                            .toList()),
                    "they are not in plain Spark's order");
        }
        String dealt = "SELECT /*+ REPARTITION(7, id) */ id" + SOME + " SORT BY id";
        List<List<String>> files = files(analyst, dealt);
        System.out.println("== " + dealt + "\n   " + files.size() + " files");
        trial.checks.that(
                files.size() == 7 && files.equals(files(trial.reference, dealt)), "they are not plain Spark's");
        followTheScan();
    }

    /** How a scan is divided depends on the number of cores, unless this is set. */
    private void followTheScan() throws IOException {
        List<Analyst> sides = List.of(analyst, trial.reference);
        sides.forEach(side -> side.rows("SET spark.sql.files.minPartitionNum = 6"));
        for (String query :
                List.of("SELECT id" + SOME + " SORT BY id", "SELECT /*+ REPARTITION(3) */ id" + SOME + " SORT BY id")) {
            System.out.println("== " + query);
            trial.checks.that(
                    rowsByFile(analyst, query).equals(rowsByFile(trial.reference, query)),
                    "its files are not plain Spark's");
        }
        sampleBuckets(sides);
        sides.forEach(side -> side.rows("RESET spark.sql.files.minPartitionNum"));
    }

    /** Each bucket has files at fra and at iad. */
    private void sampleBuckets(List<Analyst> sides) {
        Path root = trial.lake.root();
        String buckets = " CLUSTERED BY (k) INTO 4 BUCKETS LOCATION '";
        sides.forEach(side ->
                side.rows("CREATE TABLE buckets (id BIGINT, k BIGINT, o STRING) USING parquet PARTITIONED BY (o)"
                        + buckets + root.resolve("written/buckets") + "'"));
        for (String folder : List.of("written", "customers")) {
            Path shard = root.resolve(folder + "/_buckets/shard");
            trial.reference.rows("CREATE TABLE buckets_" + folder + " USING parquet" + buckets + shard
                    + "' AS SELECT id, id % 37 AS k FROM range(0, " + 500 * folder.length() + ", 1, 1)");
            sides.forEach(side ->
                    side.rows("ALTER TABLE buckets ADD PARTITION (o = '" + folder + "') LOCATION '" + shard + "'"));
        }
        // Spark promises no order after a shuffle.
        String sums = "SELECT sum(id), k FROM buckets GROUP BY k SORT BY k";
        List<String> queries = List.of(
                "SELECT k, sum(id) FROM buckets TABLESAMPLE (10 PERCENT) REPEATABLE (3) GROUP BY k ORDER BY k",
                Cells.SAMPLE_LATER.of("SELECT * FROM buckets"),
                Cells.SAMPLE_LATER.of("SELECT * FROM buckets WHERE k = 5"),
                Cells.SAMPLE_LATER.of(sums),
                Cells.SAMPLE_CHECKPOINT_AFTER_A_RUN.of(sums));
        queries.forEach(query -> new Refusals(trial, analyst).refused(query, Refusals.BUCKETS + "=false"));
        sides.forEach(side -> side.rows("SET " + Refusals.BUCKETS + "=false"));
        for (String query : queries) {
            List<String> rows = analyst.rows(query);
            System.out.println("== " + query + "\n   " + rows);
            List<String> plain = trial.reference.rows(query);
            trial.checks.that(rows.equals(plain), "plain Spark gives " + plain);
        }
    }

    /** Spark promises no order after a shuffle. */
    private List<List<String>> rowsByFile(Analyst side, String query) throws IOException {
        return files(side, query).stream()
                .map(lines -> lines.stream().sorted().toList())
                .toList();
    }

    /** The lines of each, in the order of their names. */
    private List<List<String>> files(Analyst side, String query) throws IOException {
        Path folder = trial.lake.root().resolve("written/" + UUID.randomUUID());
        side.rows("INSERT OVERWRITE DIRECTORY '" + folder + "' USING csv " + query);
        List<List<String>> files = new ArrayList<>();
        try (Stream<Path> all = Files.list(folder)) {
            for (Path file : all.filter(one -> one.getFileName().toString().startsWith("part-"))
                    .sorted()
                    .toList()) {
                files.add(Files.readAllLines(file));
            }
        }
        return files;
    }
}
