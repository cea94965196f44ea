package dev.tollgate.sparktrial;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Has plain Spark and Tollgate make the same changes, each to a table of its own, and compares the two tables after each. */
record IcebergChanges(IcebergTrial trial) {
    static final String INSERT =
            "INSERT INTO $table SELECT o_orderkey + %d, o_custkey, o_orderstatus, o_totalprice FROM orders WHERE o_orderkey %% 8 = 1";

    static final String MERGE = """
            MERGE INTO $table t USING (SELECT * FROM orders WHERE o_orderkey % 8 < 3) s ON t.id = s.o_orderkey
            WHEN MATCHED AND s.o_orderpriority LIKE '1%' THEN DELETE
            WHEN MATCHED THEN UPDATE SET price = price + 1
            WHEN NOT MATCHED THEN INSERT (id, customer, status, price) VALUES (o_orderkey, o_custkey, o_orderstatus, o_totalprice)""";

    static final String UPDATE = "UPDATE $table SET price = price + 2 WHERE status = 'P' OR id = 32";
    static final String DELETE = "DELETE FROM $table WHERE customer %% 100 = %d";

    static final String ROWS =
            "SELECT o_orderkey AS id, o_custkey AS customer, o_orderstatus AS status, o_totalprice AS price FROM orders WHERE o_orderkey % 8 = 0";
    static final String CONTENTS = "SELECT count(*), sum(hash(*)) FROM $table";

    /** A file that is replaced for nothing shows in these counts. */
    private static final String COMMITS =
            "SELECT operation, summary['added-records'], summary['deleted-records'] FROM $table.snapshots ORDER BY committed_at";

    static final String MERGE_ON_READ =
            "'write.delete.mode' = 'merge-on-read', 'write.update.mode' = 'merge-on-read', 'write.merge.mode' = 'merge-on-read'";

    void run(boolean shortForm) throws Exception {
        changeRows("rewritten", "sin", "PARTITIONED BY (status)");
        trial.checks.that(
                trial.estate.bill("rewritten: UPDATE").measuredBytes().keySet().stream()
                        .noneMatch(link -> link.endsWith(">sin")),
                "the rows of an UPDATE left sin and came back");
        if (shortForm) {
            create("marked", "iad", "TBLPROPERTIES (" + MERGE_ON_READ + ")");
        } else {
            changeRows("marked", "iad", "TBLPROPERTIES (" + MERGE_ON_READ + ")");
            changeRows(
                    "vectors",
                    "sin",
                    "PARTITIONED BY (bucket(3, id)) TBLPROPERTIES ('format-version' = '3', " + MERGE_ON_READ + ")");
            changeRows(
                    "near",
                    Lake.HOME,
                    "PARTITIONED BY (status) TBLPROPERTIES ('write.spark.fanout.enabled' = 'false', 'format-version' = '3')");
            changeWholeFiles();
        }
        change(
                "marked",
                "keep new files at sin",
                "ALTER TABLE $table SET TBLPROPERTIES ('write.data.path' = '" + location("sin", IcebergTrial.OPEN)
                        + "')");
        change("marked", "delete iad's rows", DELETE.formatted(3));
        trial.compare(
                "a sample, which needs plain Spark's partitions",
                "SELECT count(*), sum(hash(*)) FROM lake.placed.marked TABLESAMPLE (10 PERCENT) REPEATABLE (1)");
        keepResidency();
    }

    void change(String table, String name, String sql) throws Exception {
        checkMade(table, sql, trial.begin(table + ": " + name, placed(table, sql)));
    }

    /** Plain Spark then makes the same change. Each reads the table that Tollgate changed. */
    void checkMade(String table, String sql, CompletableFuture<Analyst.Reply> running) throws Exception {
        trial.plain.rows(plain(table, sql));
        String error = trial.finish(running).error();
        trial.checks.that(error.isEmpty(), error);
        var read = trial.placed.send("contents", placed(table, CONTENTS));
        checkEqual(table);
        trial.checks.that(
                read.join().rows().equals(trial.plain.rows(plain(table, CONTENTS))),
                "Tollgate reads other rows. " + read.join().error());
    }

    void checkEqual(String table) {
        for (String sql : List.of(CONTENTS, COMMITS)) {
            List<String> right = trial.plain.rows(plain(table, sql));
            List<String> found = trial.plain.rows(sql.replace("$table", "lake.placed." + table));
            trial.checks.that(found.equals(right), "the table has " + found + ", and plain Spark's " + right);
        }
    }

    /** Tollgate reaches one of the tables through the REST catalog. */
    static String placed(String table, String sql) {
        return sql.replace("$table", (table.equals("marked") ? "rest" : "lake") + ".placed." + table);
    }

    static String plain(String table, String sql) {
        return sql.replace("$table", "lake.plain." + table);
    }

    static String location(String site, String prefix) {
        return Stores.path(site, prefix) + "/$table";
    }

    private void create(String table, String site, String clauses) throws Exception {
        change(
                table,
                "CREATE at " + site,
                "CREATE TABLE $table USING iceberg LOCATION '" + location(site, IcebergTrial.OPEN) + "' " + clauses
                        + " AS " + ROWS);
    }

    private void changeRows(String table, String site, String clauses) throws Exception {
        create(table, site, clauses);
        change(table, "INSERT", INSERT.formatted(0));
        change(table, "DELETE", DELETE.formatted(1));
        change(table, "UPDATE", UPDATE);
        change(table, "MERGE", MERGE);
    }

    private void changeWholeFiles() throws Exception {
        change(
                "rewritten",
                "insert constants",
                "INSERT INTO $table VALUES (-1, 1, 'a b/c%d=é+', 1), (-2, 1, NULL, NULL)");
        change("rewritten", "insert nothing", "INSERT INTO $table " + ROWS + " AND o_orderkey < 0");
        change("rewritten", "delete nothing", DELETE.formatted(-1));
        updateByASubquery();
        change("rewritten", "delete a partition", "DELETE FROM $table WHERE status = 'F'");
        change(
                "rewritten",
                "overwrite a partition",
                "INSERT OVERWRITE $table PARTITION (status = 'P') SELECT id, customer, -price FROM $table WHERE status = 'P'");
        change(
                "rewritten",
                "choose partitions by their rows",
                "SET spark.sql.sources.partitionOverwriteMode = dynamic");
        change("rewritten", "overwrite those partitions", "INSERT OVERWRITE $table " + ROWS);
        trial.compare(
                "a join that reads odd names through relays",
                "SELECT /*+ MERGE(t) */ count(*), sum(hash(*)) FROM lake.placed.rewritten t LEFT JOIN partsupp ON customer = ps_partkey");
        String first = trial.placed
                .rows("SELECT snapshot_id FROM lake.placed.vectors.snapshots ORDER BY committed_at")
                .get(0);
        trial.compare(
                "an earlier snapshot", "SELECT count(*), sum(hash(*)) FROM lake.placed.vectors VERSION AS OF " + first);
        change("vectors", "cache it", "CACHE TABLE $table");
        change("vectors", "TRUNCATE", "TRUNCATE TABLE $table");
        change("vectors", "merge into an empty table", MERGE);
        change("vectors", "delete from a cached table", DELETE.formatted(2));
        change("marked", "REPLACE", "REPLACE TABLE $table USING iceberg AS " + ROWS);
    }

    /** Plain Spark merges instead, since its own UPDATE can repeat the rows of the files that it leaves alone. */
    private void updateByASubquery() throws Exception {
        String set = "SET price = (SELECT max(s_acctbal) FROM supplier)";
        String customers = "(SELECT c_custkey FROM customer WHERE c_nationkey = 1)";
        checkMade(
                "rewritten",
                "MERGE INTO $table USING " + customers + " ON customer = c_custkey WHEN MATCHED THEN UPDATE " + set,
                trial.begin(
                        "rewritten: update by a subquery",
                        placed("rewritten", "UPDATE $table " + set + " WHERE customer IN " + customers)));
    }

    private void keepResidency() throws Exception {
        for (String site : List.of(Lake.HOME, "sin")) {
            trial.plain.rows("CREATE TABLE only_%s USING iceberg LOCATION '%s/t' AS %s"
                    .formatted(site, Stores.path(site, IcebergTrial.RESTRICTED), ROWS));
        }
        trial.compare("sums of rows that must stay at sin", "SELECT count(*), max(price) FROM only_sin");
        refused("those rows themselves", "SELECT * FROM only_sin", "may reach only [sin]");
        refused(
                "a write that would take fra's rows to sin",
                "INSERT INTO $table SELECT * FROM only_fra",
                "whose rules are looser");
    }

    private void refused(String name, String sql, String why) throws Exception {
        Analyst.Reply reply = trial.finish(trial.begin(name, placed("rewritten", sql)));
        trial.checks.that(reply.error().contains(why), "the error does not say '" + why + "'");
        trial.checks.that(trial.estate.bill(reply.label()).admissions.isEmpty(), "it had begun");
        checkEqual("rewritten");
    }
}
