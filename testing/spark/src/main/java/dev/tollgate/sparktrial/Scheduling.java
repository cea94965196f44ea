package dev.tollgate.sparktrial;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Spark's own ways to move tasks and executors, under each of which a statement must still finish. */
record Scheduling(Trial trial) {
    private static final String SUMMARY =
            "SELECT origin, count(*), max(checksum) FROM readings WHERE day <= 2 GROUP BY origin ORDER BY 1";

    private static final Map<String, String> TROUBLES = Map.of(
            "spark.hadoop.fs.file.impl", FaultyFileSystem.class.getName(),
            "spark.excludeOnFailure.enabled", "true",
            "spark.excludeOnFailure.application.maxFailedTasksPerExecutor", "1",
            "spark.speculation", "true",
            "spark.speculation.task.duration.threshold", "1s",
            "spark.executor.cores", "" + Estate.CORES,
            "spark.decommission.enabled", "true");

    private static final Map<String, String> DYNAMIC = Map.of(
            "spark.dynamicAllocation.enabled", "true",
            "spark.dynamicAllocation.executorIdleTimeout", "10s",
            "spark.dynamicAllocation.shuffleTracking.timeout", "10s");

    void run() throws Exception {
        dynamicAllocation();
        try (Analyst analyst = trial.untimed(TROUBLES)) {
            new Stages(trial, analyst).run(true);

            Path slow = mark("sin", FaultyFileSystem.STALL);
            finishes("a slow task, under speculation", analyst);
            trial.checks.that(!Files.exists(slow), "no task stalled");

            try (Hold hold = Hold.under(trial.lake.root().resolve("readings/origin=sin"))) {
                CompletableFuture<Analyst.Reply> running = analyst.send("sin is decommissioned under it", SUMMARY);
                hold.awaitTask(running);
                trial.spark.decommissionWorker("sin");
                check(running.join());
                finishes("sin is being decommissioned", analyst);
            }

            Path failure = mark("iad", FaultyFileSystem.FAIL);
            finishes("a failed task, under excludeOnFailure", analyst);
            trial.checks.that(!Files.exists(failure), "no task failed");
            Analyst.Reply reply = finishes("iad's only executor is excluded", analyst);
            trial.checks.that(!reply.tasksAtOnce().containsKey(trial.spark.host("iad")), "it was not excluded");
        }
    }

    private void dynamicAllocation() throws Exception {
        Map<String, String> settings = trial.estate.settings(trial.spark::host);
        settings.putAll(DYNAMIC);
        settings.putAll(Processes.UNTIMED);
        try (Analyst analyst = new Analyst(trial.spark.driver("dynamic", Driver.class, settings))) {
            trial.lake.attach(analyst);
            Processes.await(
                    "the executors to idle out",
                    () -> analyst.rows(Driver.EXECUTORS).isEmpty());
            Analyst.Reply reply = finishes("every executor has idled out", analyst);
            trial.checks.that(reply.tasksAtOnce().size() > 1, "only one site got an executor");
        }
    }

    private Path mark(String site, String marker) throws IOException {
        return Files.writeString(trial.lake.root().resolve("readings/origin=" + site + "/day=1/" + marker), "");
    }

    private Analyst.Reply finishes(String label, Analyst analyst) throws Exception {
        return check(analyst.send(label, SUMMARY).join());
    }

    private Analyst.Reply check(Analyst.Reply reply) throws Exception {
        Bill bill = trial.estate.bill(reply.label());
        System.out.printf(
                "%n== %s%n   %d rows after %.1f s, from %s. Releases: %s%n",
                reply.label(),
                reply.rows().size(),
                reply.seconds(),
                reply.tasksAtOnce().keySet(),
                bill.causes());
        List<String> right = trial.reference.rows(SUMMARY);
        trial.checks.that(reply.rows().equals(right), "the result is not plain Spark's. " + reply.error());
        trial.checks.that(bill.isEachReleasedOnce(), "not every reservation was released once");
        return reply;
    }
}
