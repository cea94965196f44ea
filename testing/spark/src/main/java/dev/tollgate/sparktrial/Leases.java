package dev.tollgate.sparktrial;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Every task runs under a lease, and neither outlives the other. */
record Leases(Trial trial, Analyst analyst) {
    void run() throws Exception {
        failedWrite();
        stalledListener();
        rddJobs();
        refusalsDoNotStick();
        taskStopsWithItsLease();
        writesLoseTheirLeases();
    }

    private void failedWrite() throws Exception {
        Path folder = Files.createDirectories(written("malformed"));
        Files.writeString(folder.resolve("rows.csv"), "1\nx\n");
        analyst.rows("CREATE TABLE malformed (id INT) USING csv OPTIONS (mode 'FAILFAST') LOCATION '" + folder + "'");
        analyst.rows("CREATE TABLE strict (id INT) USING parquet LOCATION '" + written("strict") + "'");
        String label = "a write that fails";
        String error = analyst.send(label, "INSERT INTO strict SELECT * FROM malformed")
                .join()
                .error();
        Bill bill = trial.estate.bill(label);
        System.out.println("== " + label + ": " + bill.causes());
        trial.checks.that(error.contains("FAILED_READ_FILE"), "it gave: " + error);
        trial.checks.that(!bill.admissions.isEmpty() && bill.isEachReleasedOnce(), "its lease was not released");
    }

    /** Until the file is gone, no listener on Spark's shared queue hears anything. The leases must be released before that. */
    private void stalledListener() throws Exception {
        String label = "a write beside a stalled listener";
        Path stall = Files.createFile(trial.processes.folder.resolve("stall"));
        CompletableFuture<Analyst.Reply> running =
                analyst.send(label, Cells.WRITE_WITH_A_STALLED_LISTENER.of(stall.toString()));
        Processes.await("the write", () -> Files.size(stall) > 0 || running.isDone());
        Bill bill = trial.estate.bill(label);
        Files.delete(stall);
        System.out.println("== " + label + ": " + bill.causes() + running.join().error());
        trial.checks.that(running.join().error().isEmpty() && !bill.admissions.isEmpty(), "it did not run");
    }

    private void rddJobs() throws Exception {
        for (Cells job : List.of(Cells.SHUFFLE_NUMBERS, Cells.SHUFFLE_ROWS)) {
            String cell = job.of("SELECT id FROM range(0, 100, 1, 20)");
            Analyst.Reply reply = analyst.send(job.name(), Driver.loggedInAs(Estate.SMALL_TENANT) + cell)
                    .join();
            Bill bill = trial.estate.bill(job.name());
            System.out.println("== " + job + ": " + reply.rows() + ", with " + reply.tasksAtOnce() + " tasks at once");
            trial.checks.that(reply.rows().equals(trial.reference.rows(cell)), "it gave " + reply.error());
            trial.checks.that(
                    bill.tenants().equals(Set.of(Estate.SMALL_TENANT)) && bill.isEachReleasedOnce(),
                    "it was not admitted and released");
            trial.checks.that(
                    reply.tasksAtOnce().equals(Map.of(trial.spark.host(Lake.HOME), 2)),
                    "it did not run at the driver's site, on its tenant's two cores");
        }
        Refusals refusals = new Refusals(trial, analyst);
        refusals.refused(
                Cells.TEXT_FILE.of(trial.lake.root().resolve("customers").toString()), "is kept at [iad]");
    }

    private void refusalsDoNotStick() throws Exception {
        String rows = "SELECT id FROM shipments WHERE day = 1 AND weight_kg = 7";
        String cached = "SELECT count(*) FROM lazily";
        analyst.rows("CACHE LAZY TABLE lazily AS " + rows);
        List<String> uses = List.of(
                cached,
                Cells.COUNT_KEPT_RDD.of(rows),
                Cells.COLLECT_KEPT.of("SELECT (SELECT count(*) FROM (" + rows + "))"));
        Path otherAppend = Files.createDirectories(written("strict/_temporary/0/task_of_another_application"));
        trial.estate.bill("");
        List<String> others = new ArrayList<>();
        for (String site : Lake.SITES) {
            others.add(trial.estate.hold("other", site, Estate.CORES));
        }
        analyst.rows("SET spark.tollgate.maxWaitSeconds = 0");
        Refusals refusals = new Refusals(trial, analyst);
        uses.forEach(use -> refusals.refused(use, "did not admit"));
        refusals.refused(Cells.SHUFFLE_NUMBERS.of(rows), "did not admit");
        refusals.refused("INSERT INTO strict SELECT int(id) FROM range(3)", "did not admit");
        trial.checks.that(Files.exists(otherAppend), "a refused write deleted the files of another append");
        analyst.rows("RESET spark.tollgate.maxWaitSeconds");
        others.forEach(other -> trial.estate.release(other));
        List<String> right = trial.reference.rows(Cells.COUNT_KEPT_RDD.of(rows));
        for (String use : uses) {
            Analyst.Reply again = analyst.send("again", use).join();
            trial.checks.that(again.rows().equals(right), "on an idle estate it gave " + again.rows() + again.error());
        }
    }

    /** Its rows would take half an hour. */
    private void taskStopsWithItsLease() throws Exception {
        String label = "a foreach loses its lease";
        Path marks = Files.createDirectories(trial.processes.folder.resolve("marks"));
        CompletableFuture<Analyst.Reply> running = analyst.send(label, Cells.SLOW_FOREACH.of(marks.toString()));
        Processes.await("its task", () -> Files.exists(marks.resolve("began")) || running.isDone());
        cancelLast(label);
        String error = running.join().error();
        System.out.println("== " + label + ": " + error);
        trial.checks.that(error.contains("lost its lease"), "it was not stopped");
        Processes.await("its task to end", () -> Files.exists(marks.resolve("ended")));
    }

    /** An overwrite has deleted the old rows by then, so it must finish, under another lease. */
    private void writesLoseTheirLeases() throws Exception {
        Path folder = Files.createDirectories(written("held"));
        analyst.rows(
                "CREATE TABLE held USING parquet LOCATION '" + folder.resolve("t") + "' AS SELECT id FROM range(5)");
        for (String mode : List.of("INTO", "OVERWRITE")) {
            String label = "INSERT " + mode + " loses its lease";
            CompletableFuture<Analyst.Reply> running;
            try (Hold hold = Hold.under(folder)) {
                running = analyst.send(label, "INSERT " + mode + " held SELECT id FROM range(20)");
                hold.awaitTask(running);
                cancelLast(label);
                Processes.await("its task to be killed", () -> !hold.hasTask());
            }
            String error = running.join().error();
            List<String> rows = trial.reference.rows("SELECT count(*) FROM parquet.`" + folder.resolve("t") + "`");
            System.out.println("== " + label + ": " + rows + error);
            trial.checks.that(
                    mode.equals("INTO")
                            ? error.contains("lost its lease") && rows.equals(List.of("5"))
                            : error.isEmpty() && rows.equals(List.of("20")),
                    "the table is neither as it was nor whole");
            trial.checks.that(trial.estate.bill(label).isEachReleasedOnce(), "a lease was not released");
        }
    }

    private void cancelLast(String label) throws Exception {
        List<JsonNode> admissions = new Bill(trial.estate.events(), label).admissions;
        trial.estate.tollgate(
                "cancel", admissions.get(admissions.size() - 1).get("id").asText());
    }

    private Path written(String folder) {
        return trial.lake.root().resolve("written/" + folder);
    }
}
