package dev.tollgate.sparktrial;

import static dev.tollgate.sparktrial.WatchedBuckets.READS;
import static dev.tollgate.sparktrial.WatchedBuckets.WRITES;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Loses a relay, a lease, executors, a store or a site while a task of a statement is held. The statement must end with
 * plain Spark's table and one commit, or fail with its table unchanged.
 */
record IcebergFaults(IcebergTrial trial, IcebergChanges changes) {
    /** It is kept at sin. */
    private static final String TABLE = "rewritten";

    private interface Action {
        void run() throws Exception;
    }

    void run(boolean shortForm) throws Exception {
        Estate estate = trial.estate;
        readDuringACommit();
        fails(
                "the lease of an INSERT",
                IcebergChanges.INSERT.formatted(1L << 32),
                "lost its lease",
                () -> {
                    List<JsonNode> stages = new Bill(estate.events(), "lost: the lease").admissions;
                    estate.tollgate(
                            "cancel", stages.get(stages.size() - 1).get("id").asText());
                    awaitKill();
                },
                () -> {});
        survives(
                "iad's relay, which a MERGE's route crosses",
                IcebergChanges.MERGE,
                "sin",
                WRITES,
                () -> estate.kill("relay", "iad"));
        if (shortForm) {
            return;
        }
        estate.tollgate("up");
        survives(
                "iad's executors, which read an INSERT's rows",
                IcebergChanges.INSERT.formatted(2L << 32),
                "iad",
                READS,
                () -> trial.spark.killWorker("iad"));
        restartWorker("iad");
        survives("sin's store, until it is back", IcebergChanges.DELETE.formatted(4), "sin", WRITES, () -> {
            trial.stores.kill("sin");
            restartStore();
        });
        fails(
                "sin's executors, which write an UPDATE's files",
                IcebergChanges.UPDATE,
                "The table is unchanged",
                () -> trial.spark.killWorker("sin"),
                () -> restartWorker("sin"));
        fails(
                "the site sin, during a MERGE",
                IcebergChanges.MERGE,
                "The table is unchanged",
                () -> {
                    trial.stores.kill("sin");
                    estate.kill("replica|agent|relay", "sin");
                    trial.spark.killWorker("sin");
                },
                () -> {
                    estate.tollgate("up");
                    restartStore();
                    restartWorker("sin");
                });
        changes.change(TABLE, "that MERGE, once sin is back", IcebergChanges.MERGE);
        fails(
                "sin's store, during a DELETE",
                IcebergChanges.DELETE.formatted(7),
                "Connection refused",
                () -> trial.stores.kill("sin"),
                this::restartStore);
    }

    /** The statement's subquery is a stage of its own, after which the table is read again. */
    private void readDuringACommit() throws Exception {
        String sql = "SELECT count(*), sum(price) FROM only_sin WHERE price < (SELECT max(price) FROM only_sin)";
        List<String> before = trial.plain.rows(sql);
        Analyst.Reply reply = trial.finish(strike(
                "a read, while another driver commits",
                sql,
                "sin",
                READS,
                () -> trial.plain.rows("UPDATE only_sin SET price = price + 1")));
        trial.checks.that(
                reply.rows().equals(before) && !trial.plain.rows(sql).equals(before),
                "it did not keep to its snapshot");
    }

    private void survives(String lost, String sql, String site, String access, Action fault) throws Exception {
        changes.checkMade(TABLE, sql, strike("lost: " + lost, sql, site, access, fault));
    }

    private void fails(String lost, String sql, String why, Action fault, Action repair) throws Exception {
        String error =
                trial.finish(strike("lost: " + lost, sql, "sin", WRITES, fault)).error();
        trial.checks.that(error.contains(why), "the error does not say '" + why + "'");
        repair.run();
        changes.checkEqual(TABLE);
    }

    private CompletableFuture<Analyst.Reply> strike(String name, String sql, String site, String access, Action fault)
            throws Exception {
        try (Hold hold = Hold.under(WatchedBuckets.holds(trial.processes, site, access))) {
            CompletableFuture<Analyst.Reply> running = trial.begin(name, IcebergChanges.placed(TABLE, sql));
            hold.awaitTask(running);
            fault.run();
            return running;
        }
    }

    private void awaitKill() throws Exception {
        Hold hold = new Hold(WatchedBuckets.holds(trial.processes, "sin", WRITES));
        Processes.await("its task to be killed", () -> !hold.hasTask());
    }

    private void restartStore() throws Exception {
        trial.stores.start("sin");
        trial.stores.await("sin");
    }

    private void restartWorker(String site) throws Exception {
        trial.spark.startWorker(site);
        trial.placed.awaitExecutors();
    }
}
