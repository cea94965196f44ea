package dev.tollgate.sparktrial;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What a deadline changes in a statement's admission and placement. Its tenant must have had enough runs to get floors. */
record Deadlines(Trial trial, Analyst analyst) {
    private static final String AT_SIN = " FROM readings WHERE origin = 'sin' AND day = 1";
    private static final String SUM = "SELECT sum(checksum % 10)" + AT_SIN;

    void run() throws Exception {
        waitsBesideItsData();
        movesToEndInTime();
        laterStagesRunInItsRoom();
        quotaCountsWholeTasks();
        refusedAtOnce();
    }

    private void waitsBesideItsData() throws Exception {
        String other = trial.estate.hold("other", "sin", Estate.CORES);
        CompletableFuture<Analyst.Reply> running = send("sin is full for a while", SUM, 600);
        Processes.await("it to wait", () -> trial.estate.hasWaiting() || running.isDone());
        trial.estate.release(other);
        Analyst.Reply reply = check(running.join(), SUM);
        trial.checks.that(reply.tasksAtOnce().containsKey(trial.spark.host("sin")), "its scan was moved");
    }

    private void movesToEndInTime() throws Exception {
        String other = trial.estate.hold("other", "sin", Estate.CORES);
        Analyst.Reply reply = check(send("sin stays full", SUM, 16).join(), SUM);
        trial.estate.release(other);
        trial.checks.that(!reply.tasksAtOnce().containsKey(trial.spark.host("sin")), "it ran at sin");
    }

    /** Its rows are fetched by a stage of their own, while a far more valuable query waits for all of the driver's site. */
    private void laterStagesRunInItsRoom() throws Exception {
        String label = "another query waits for its room";
        String sql = "SELECT count(DISTINCT checksum - shipment_id)" + AT_SIN;
        CompletableFuture<Analyst.Reply> running;
        CompletableFuture<String> other;
        try (Hold hold = Hold.under(trial.lake.root().resolve("readings/origin=sin"))) {
            running = send(label, sql, 600);
            hold.awaitTask(running);
            other = trial.estate.awaitTurn("other", Lake.HOME, Estate.CORES);
        }
        check(running.join(), sql);
        trial.estate.release(other.join());
        List<JsonNode> admissions = trial.estate.bill(label).admissions;
        trial.checks.that(admissions.size() > 2, "its rows had no stage of their own");
        trial.checks.that(
                admissions.get(admissions.size() - 1).at("/query/replaces").isTextual(), "it gave up its room");
    }

    private void quotaCountsWholeTasks() throws Exception {
        String label = "a deadline under a quota";
        check(send(label, Driver.loggedInAs(Estate.SMALL_TENANT) + SUM, 600).join(), SUM);
        for (JsonNode admission : trial.estate.bill(label).admissions) {
            double cores = admission.at("/query/inputs/0/cores").asDouble();
            trial.checks.that(cores >= 1, "its quota counted " + cores + " cores for a task");
        }
    }

    /** Each needs 8 s of sin's slots, so 36 cannot all end within 12 s. */
    private void refusedAtOnce() throws Exception {
        String sql = "SELECT count(slept) FROM (SELECT reflect('java.lang.Thread', 'sleep', %dL) AS slept" + AT_SIN
                + " AND shipment_id %% 2000 = 0)";
        String rows = trial.reference.rows(sql.formatted(0)).get(0);
        String slow = sql.formatted(8000 / Long.parseLong(rows));
        check(send("a run that shows its time", slow, 600).join(), sql.formatted(0));
        List<CompletableFuture<Analyst.Reply>> all = new ArrayList<>();
        for (int i = 0; i < 36; i++) {
            all.add(send("one of too many, " + i + ".", slow, 12));
        }
        int refused = 0;
        for (CompletableFuture<Analyst.Reply> one : all) {
            Analyst.Reply reply = one.join();
            if (reply.error().contains("Allow it more time")) {
                refused++;
                trial.checks.that(trial.estate.bill(reply.label()).admissions.isEmpty(), "a refused one had begun");
            }
        }
        System.out.printf("== %d of %d were refused before they began%n", refused, all.size());
        trial.checks.that(refused >= all.size() / 2 && refused < all.size(), "that is not what fits");
    }

    private CompletableFuture<Analyst.Reply> send(String label, String sql, int withinS) {
        Map<String, String> terms =
                Map.of("spark.tollgate.finishWithinSeconds", "" + withinS, "spark.tollgate.maxWaitSeconds", "0");
        return analyst.send(new Analyst.Request(label, sql, terms, 0));
    }

    private Analyst.Reply check(Analyst.Reply reply, String sql) throws Exception {
        System.out.printf("== %s: %s after %.1f s%n", reply.label(), reply.rows() + reply.error(), reply.seconds());
        trial.checks.that(reply.rows().equals(trial.reference.rows(sql)), "the result is not plain Spark's");
        trial.checks.that(
                trial.estate.bill(reply.label()).isEachReleasedOnce(), "not every reservation was released once");
        return reply;
    }
}
