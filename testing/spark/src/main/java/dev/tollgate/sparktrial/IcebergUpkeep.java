package dev.tollgate.sparktrial;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;

/** Changes, compacts and expires tables whose rows are at two sites, while their data path is at the driver's. No row may move. */
record IcebergUpkeep(IcebergTrial trial, List<String> sites) {
    /** A row's site follows from its ID. */
    private static final String STRAYS =
            "SELECT count(*) FROM $table WHERE NOT contains(_file, if(id %% 64 = 0, '%s', '%s'))";

    private static final String COMPACT =
            "CALL lake.system.rewrite_data_files('$table', options => map('min-input-files', '2', 'delete-file-threshold', '1'))";

    private static final String EXPIRE = "CALL lake.system.expire_snapshots('$table', TIMESTAMP '2999-01-01')";

    static void run(IcebergTrial trial, boolean shortForm) throws Exception {
        IcebergUpkeep abroad = new IcebergUpkeep(trial, List.of("iad", "sin"));
        IcebergUpkeep partlyHome = new IcebergUpkeep(trial, List.of(Lake.HOME, "sin"));
        partlyHome.keepUp("spread", "PARTITIONED BY (status)", 2 * 3, false);
        abroad.keepUp(
                "spread_vectors",
                "TBLPROPERTIES ('format-version' = '3', " + IcebergChanges.MERGE_ON_READ + ")",
                2,
                true);
        if (!shortForm) {
            partlyHome.keepUp(
                    "spread_marked",
                    "PARTITIONED BY (bucket(2, id)) TBLPROPERTIES (" + IcebergChanges.MERGE_ON_READ + ")",
                    2 * 2,
                    false);
            abroad.keepUp("spread_whole", "TBLPROPERTIES ('format-version' = '3')", 2, true);
        }
    }

    private void keepUp(String table, String clauses, int compactFiles, boolean hasLineage) throws Exception {
        inBoth(
                table,
                "CREATE TABLE $table USING iceberg LOCATION '" + IcebergChanges.location(Lake.HOME, IcebergTrial.OPEN)
                        + "' " + clauses + " AS " + IcebergChanges.ROWS + " LIMIT 0");
        addAtEachSite(table);
        change(table, "DELETE", IcebergChanges.DELETE.formatted(1));
        change(table, "UPDATE", IcebergChanges.UPDATE);
        addAtEachSite(table);

        String rows = "SELECT count(*), sum(hash(*" + (hasLineage ? ", _row_id, _last_updated_sequence_number" : "")
                + ")) FROM $table";
        List<String> before = read(table, rows);
        int files = read(table, "SELECT * FROM $table.data_files").size();
        call(table, "compact", COMPACT);
        checkStill(table, "compact");
        List<JsonNode> stages = trial.estate.bill(table + ": compact").admissions;
        trial.checks.that(
                stages.stream()
                                .filter(stage -> !stage.path("query").hasNonNull("replaces"))
                                .count()
                        == 1,
                "its folders were admitted apart");
        trial.checks.that(read(table, rows).equals(before), "the compaction changed the rows");
        int left = read(table, "SELECT * FROM $table.data_files").size();
        trial.checks.that(left == compactFiles && left < files, "the compaction made " + left + " files of " + files);

        List<String> deleted = call(table, "expire", EXPIRE);
        trial.checks.that(read(table, "SELECT * FROM $table.snapshots").size() == 1, "old snapshots are left");
        trial.checks.that(read(table, rows).equals(before), "the expiry changed the rows");
        for (String site : sites) {
            List<String> orphans = read(
                    table,
                    "SELECT path FROM binaryFile.`" + IcebergChanges.location(site, IcebergTrial.OPEN) + "/data"
                            + (clauses.startsWith("PART") ? "/*" : "") + "`"
                            + " EXCEPT SELECT file_path FROM $table.files");
            trial.checks.that(orphans.isEmpty(), "it deleted " + deleted + ", and left " + orphans);
        }
    }

    /** Plain Spark moves the rows into other files, so its commits are no longer like Tollgate's. */
    private void change(String table, String name, String sql) throws Exception {
        call(table, name, sql);
        trial.plain.rows(IcebergChanges.plain(table, sql));
        trial.checks.that(
                read(table, IcebergChanges.CONTENTS)
                        .equals(trial.plain.rows(IcebergChanges.plain(table, IcebergChanges.CONTENTS))),
                "the rows are not plain Spark's");
        checkStill(table, name);
    }

    /** Rows that left a far site would either stay away, or cross a link back to it. A route from sin may pass iad. */
    private void checkStill(String table, String name) throws Exception {
        trial.checks.that(
                read(table, STRAYS.formatted(Stores.path(sites.get(0), ""), Stores.path(sites.get(1), "")))
                        .equals(List.of("0")),
                "rows have changed their site");
        Bill bill = trial.estate.bill(table + ": " + name);
        Map<String, Long> moved = bill.measuredBytes();
        trial.checks.that(!moved.isEmpty(), "no stage reported what it moved");
        trial.checks.that(
                moved.keySet().stream().noneMatch(link -> link.endsWith(">sin") || link.startsWith(Lake.HOME + ">")),
                "rows crossed to a far site: " + moved);
    }

    private List<String> call(String table, String name, String sql) throws Exception {
        Analyst.Reply reply = trial.finish(trial.begin(table + ": " + name, IcebergChanges.placed(table, sql)));
        trial.checks.that(reply.error().isEmpty(), reply.error());
        return reply.rows();
    }

    private List<String> read(String table, String sql) {
        return trial.plain.rows(IcebergChanges.placed(table, sql));
    }

    private void addAtEachSite(String table) {
        for (int site = 0; site < sites.size(); site++) {
            inBoth(table, moveDataTo(sites.get(site)));
            inBoth(table, "INSERT INTO $table " + IcebergChanges.ROWS + " AND o_orderkey % 64 = " + 32 * site);
        }
        inBoth(table, moveDataTo(Lake.HOME));
    }

    private void inBoth(String table, String sql) {
        trial.plain.rows(IcebergChanges.placed(table, sql));
        trial.plain.rows(IcebergChanges.plain(table, sql));
    }

    private static String moveDataTo(String site) {
        return "ALTER TABLE $table SET TBLPROPERTIES ('write.data.path' = '"
                + IcebergChanges.location(site, IcebergTrial.OPEN) + "/data')";
    }
}
