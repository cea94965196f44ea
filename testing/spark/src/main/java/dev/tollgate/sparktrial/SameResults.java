package dev.tollgate.sparktrial;

import java.io.File;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Statements whose result depends on more than their input's rows, each compared with plain Spark. */
record SameResults(Trial trial, Analyst analyst) {
    private static final String SOME = "SELECT id, carrier FROM shipments WHERE day = 1 AND weight_kg < 100";

    private static final Map<String, String> STATEMENTS = new TreeMap<>(Map.ofEntries(
            Map.entry(
                    "a filter on the file's name",
                    "SELECT count(*) FROM shipments WHERE day = 1 AND input_file_name() LIKE '%origin=sin%'"),
            Map.entry(
                    "rows of each file",
                    "SELECT input_file_name(), count(*) FROM shipments WHERE day = 1 GROUP BY 1 ORDER BY 1"),
            Map.entry(
                    "a repeatable sample",
                    "SELECT count(*), sum(id) FROM (" + SOME + ") TABLESAMPLE (10 PERCENT) REPEATABLE (7)"),
            Map.entry(
                    "the partitions that a repartition deals",
                    "SELECT sum(hash(id, r)) FROM (SELECT id, spark_partition_id() AS r FROM"
                            + " (SELECT /*+ REPARTITION(3) */ * FROM (" + SOME + ")))"),
            Map.entry("later samples", Cells.SAMPLE_LATER.of(SOME)),
            Map.entry(
                    "later samples of a join",
                    Cells.SAMPLE_LATER.of("SELECT /*+ BROADCAST(c) */ s.id FROM shipments s JOIN customers c"
                            + " ON s.customer_id = c.id % 1000 WHERE weight_kg < 5")),
            Map.entry("a random split", Cells.RANDOM_SPLIT.of(SOME)),
            Map.entry("the first row of each partition", Cells.FIRST_OF_EACH_PARTITION.of(SOME)),
            Map.entry(
                    "tokens, joined with themselves",
                    Cells.WITH_TOKENS.of("WITH t AS (SELECT id, token() AS token FROM (" + SOME + "))"
                            + " SELECT count(*), count_if(a.token = b.token) FROM t a JOIN t b ON a.id = b.id")),
            Map.entry(
                    "tokens, and a subquery over them",
                    Cells.WITH_TOKENS.of("WITH t AS (SELECT token() AS token FROM (" + SOME + "))"
                            + " SELECT count(*) FROM t WHERE token = (SELECT max(token) FROM t)")),
            Map.entry(
                    "tokens, in two equal subqueries",
                    Cells.WITH_TOKENS.of("WITH t AS (SELECT token() AS token FROM range(3))"
                            + " SELECT (SELECT max(token) FROM t) = (SELECT max(token) FROM t)")),
            Map.entry(
                    "groups over a union of joins",
                    "SELECT count(*) FROM (SELECT id FROM (" + joined(1) + " UNION ALL " + joined(2)
                            + ") GROUP BY id)"),
            Map.entry(
                    "groups under another name, as an RDD",
                    Driver.AS_RDD + "SELECT carrier AS name, carrier AS other, count(*) FROM (" + SOME
                            + " AND carrier < 'bee') GROUP BY carrier"),
            Map.entry("an observation", Cells.OBSERVE.of(SOME)),
            Map.entry("a write from a sorted cache", Cells.WRITE_SORTED_CACHE.of(SOME))));

    /** With each run a step gets other cores, from what has been learned. */
    private static final List<String> RUN_AGAIN = List.of("a repeatable sample", "a random split");

    private static final List<String> REUSE = List.of("spark.sql.exchange.reuse", "spark.sql.execution.reuseSubquery");

    void run() throws Exception {
        for (Analyst side : List.of(analyst, trial.reference)) {
            side.rows("SET spark.sql.adaptive.enabled = false");
            side.rows("SET spark.sql.leafNodeDefaultParallelism = 4");
            side.rows("SET " + Cells.FOLDER + " = " + trial.lake.root().resolve("written"));
        }
        STATEMENTS.keySet().forEach(this::compare);
        RUN_AGAIN.forEach(this::compare);
        withoutReuse();
        subqueriesOverACache();
        cancelDuringATransfer();
    }

    /** Spark then draws the tokens anew for each use. */
    private void withoutReuse() {
        List<Analyst> sides = List.of(analyst, trial.reference);
        REUSE.forEach(key -> sides.forEach(side -> side.rows("SET " + key + " = false")));
        STATEMENTS.keySet().stream().filter(name -> name.startsWith("tokens")).forEach(this::compare);
        REUSE.forEach(key -> sides.forEach(side -> side.rows("RESET " + key)));
    }

    private static String joined(int day) {
        return "SELECT /*+ MERGE(a) */ a.id FROM (" + SOME + ") a JOIN shipments b ON a.id = b.id AND b.day <= " + day;
    }

    private void compare(String name) {
        compare(name, STATEMENTS.get(name));
    }

    private void compare(String name, String sql) {
        CompletableFuture<Analyst.Reply> running = analyst.send(name, sql);
        List<String> plain = trial.reference.rows(sql);
        Analyst.Reply reply = running.join();
        System.out.println("== " + name + ": " + reply.rows());
        trial.checks.that(reply.rows().equals(plain), "plain Spark gives " + plain + ". " + reply.error());
        trial.checks.that(reply.shuffledBytes() == 0, "Spark shuffled between sites");
    }

    /** Spark skips a cache's batches by their least and greatest values, which leave NULL and NaN out. */
    private void subqueriesOverACache() {
        for (Analyst side : List.of(analyst, trial.reference)) {
            side.rows("CACHE TABLE odd AS SELECT nullif(id % 5, 3) AS k, if(id % 5 = 4, double('NaN'), id) AS d FROM ("
                    + SOME + ")");
        }
        compare(
                "a cache, and a NULL",
                "SELECT count(*) FROM odd WHERE k <=> (SELECT bigint(max(id)) FROM customers WHERE id < 0)");
        compare("a cache, and a NaN", "SELECT count(*) FROM odd WHERE d = (SELECT max(d) FROM odd)");
    }

    private void cancelDuringATransfer() throws Exception {
        try (AutoCloseable frozen = trial.estate.freezeRelay("iad")) {
            CompletableFuture<Analyst.Reply> running = startTransfer(trial, analyst, "cancelled");
            analyst.rows(Cells.CANCEL_THE_GROUP.of(""));
            String error = running.join().error();
            System.out.println("== cancelled during a transfer: " + error);
            trial.checks.that(error.contains("cancelled job group"), "the statement was not cancelled");
        }
        trial.checks.that(trial.estate.bill("cancelled").isEachReleasedOnce(), "its lease was not released");
    }

    /** Returns once the result is at iad, and its transfer has begun. With iad's relay frozen, that cannot end. */
    static CompletableFuture<Analyst.Reply> startTransfer(Trial trial, Analyst analyst, String label) throws Exception {
        List<File> before = Safety.partialFiles(trial);
        CompletableFuture<Analyst.Reply> running = analyst.send(
                label,
                Cells.IN_A_GROUP.of(
                        "SELECT *, md5(string(id)) FROM shipments WHERE origin = 'iad' AND weight_kg < 100"));
        Processes.await(
                "the transfer",
                () -> running.isDone() || Safety.partialFiles(trial).stream().anyMatch(file -> !before.contains(file)));
        trial.checks.that(!running.isDone(), "the statement ended before its transfer");
        return running;
    }
}
