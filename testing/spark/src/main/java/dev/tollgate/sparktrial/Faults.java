package dev.tollgate.sparktrial;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Kills executors, a site, a relay, the driver and Tollgate, each in the middle of a query. */
final class Faults {
    /** It moves rows from sin to fra, which takes several seconds at a small share of a link. */
    private static final String MOVING = "SELECT count(*), sum(hash(*)) FROM"
            + " (SELECT /*+ REPARTITION(2) */ * FROM readings WHERE day <= 2 AND origin = 'sin')";

    /** It keeps half of the rows, so it runs at sin even once its size is learned, and has scratch files at both ends. */
    private static final String FETCHING = MOVING.replace("day <= 2", "day <= 3 AND checksum % 2 = 0");

    /** Its task at sin is held until the fault has struck. */
    private static final String COMPUTING = "SELECT origin, sum(hash(sha2(repeat(string(checksum), 200), 512)))"
            + " FROM readings WHERE day <= 3 GROUP BY origin ORDER BY 1";

    /** Its only tasks are at sin, and one is held too. */
    private static final String AT_SIN = "SELECT sum(hash(sha2(repeat(string(checksum), 200), 512)))"
            + " FROM readings WHERE day <= 3 AND origin = 'sin'";

    private static final Map<String, String> SETTINGS = Map.of(
            "spark.tollgate.leaseSeconds",
            "10",
            "spark.tollgate.linkShare",
            "0.05",
            "spark.hadoop.fs.file.impl",
            FaultyFileSystem.class.getName());

    private interface Action {
        void run() throws Exception;
    }

    private final Trial trial;
    private final Estate estate;
    private Analyst analyst;

    Faults(Trial trial) {
        this.trial = trial;
        estate = trial.estate;
    }

    void run(boolean shortForm) throws Exception {
        analyst = trial.placed(SETTINGS);
        expect(
                "sin's executors, whose files another site then reads",
                COMPUTING,
                "",
                () -> trial.spark.killWorker("sin"));
        if (shortForm) {
            return;
        }
        trial.spark.startWorker("sin");
        expect("the site sin, which has the only copy", COMPUTING, "only copies are at [sin]", () -> crash("sin"));
        recover("sin");
        expect("nothing, but sin is silent for a renewal or two", AT_SIN, "", () -> {
            estate.tollgate("wan", "cut", "sin");
            Thread.sleep(6000);
            estate.tollgate("wan", "heal");
        });
        expect("the site iad, which the route crosses", MOVING, "", () -> crash("iad"));
        recover("iad");
        expect("iad's relay, which the route crosses", MOVING, "", () -> estate.kill("relay", "iad"));
        estate.tollgate("up");
        expect("fra's relay, beside the driver", MOVING, "the driver's site", () -> estate.kill("relay", "fra"));
        estate.tollgate("up");
        expect(
                "the driver",
                FETCHING,
                "The driver has ended",
                () -> Safety.checkScratchEmptiedBy(trial, analyst::close));
        analyst = trial.placed(SETTINGS);
        overwriteThatHasBegun();
        expect("Tollgate's replicas and agents", COMPUTING, "lost its lease", () -> {
            estate.kill("replica|agent", ".*");
            Processes.await("its task to be killed", () -> !hold().hasTask());
            String error = analyst.send("while down", MOVING).join().error();
            trial.checks.that(error.contains("Tollgate cannot be reached"), "a new query got: " + error);
            estate.tollgate("up");
        });
        expect("nothing, after all that", MOVING, "", () -> {});
    }

    /** With an empty {@code error}, the result must be plain Spark's. */
    private void expect(String killed, String sql, String error, Action fault) throws Exception {
        System.out.println("\n== killed: " + killed);
        analyst.awaitExecutors();
        long before = carried();
        CompletableFuture<Analyst.Reply> running;
        if (sql.equals(MOVING) || sql.equals(FETCHING)) {
            running = analyst.send(killed, sql);
            Processes.await("its transfer", () -> carried() > before + 500_000 || running.isDone());
            trial.checks.that(!running.isDone(), "the query ended before the fault");
            fault.run();
        } else {
            try (Hold hold = Hold.under(hold().folder())) {
                running = analyst.send(killed, sql);
                hold.awaitTask(running);
                fault.run();
            }
        }
        Analyst.Reply reply = running.exceptionally(
                        gone -> new Analyst.Reply(killed, 0, List.of(), gone.toString(), Map.of(), 0))
                .join();
        Bill bill = estate.bill(killed);
        bill.placements().forEach(line -> System.out.println("   placed  " + line));
        System.out.printf(
                "   %s, after %.1f s. Releases: %s%n",
                reply.error().isEmpty() ? reply.rows() : reply.error(), reply.seconds(), bill.causes());
        trial.checks.that(
                error.isEmpty()
                        ? reply.rows().equals(trial.reference.rows(sql))
                        : reply.error().contains(error),
                error.isEmpty() ? "the result is not plain Spark's" : "the error does not say '" + error + "'");
        trial.checks.that(bill.isEachReleasedOnce(), "not every reservation was released once");
        if (sql.equals(MOVING) && error.isEmpty() && !killed.startsWith("nothing")) {
            trial.checks.that(bill.repeatsAStage(), "the transfer ended before the fault struck");
        }
    }

    /** The old rows are gone by then, so the write must outlive its lease and its executors. */
    private void overwriteThatHasBegun() throws Exception {
        System.out.println("\n== killed: the lease of an overwrite, and then fra's executors");
        Path folder = Files.createDirectories(trial.lake.root().resolve("written/slow"));
        Path table = folder.resolve("t");
        analyst.rows("CREATE TABLE slow (id BIGINT) USING parquet LOCATION '" + table + "'");
        CompletableFuture<Analyst.Reply> running;
        try (Hold first = Hold.under(folder)) {
            running = analyst.send("slow", "INSERT OVERWRITE slow SELECT id FROM range(2000)");
            first.awaitTask(running);
            Hold second = Hold.under(folder);
            List<JsonNode> stages = new Bill(estate.events(), "slow").admissions;
            estate.tollgate("cancel", stages.get(stages.size() - 1).get("id").asText());
            Processes.await(
                    "its next lease", () -> new Bill(estate.events(), "slow").admissions.size() > stages.size());
            second.awaitTask(running);
            trial.spark.killWorker(Lake.HOME);
        }
        trial.spark.startWorker(Lake.HOME);
        String error = running.join().error();
        List<String> rows = trial.reference.rows("SELECT count(*), count(DISTINCT id) FROM parquet.`" + table + "`");
        System.out.println("   " + rows + error);
        trial.checks.that(error.isEmpty() && rows.equals(List.of("2000 | 2000")), "the table is not whole");
    }

    private Hold hold() {
        return new Hold(trial.lake.root().resolve("readings/origin=sin"));
    }

    private long carried() throws IOException {
        return estate.carried().values().stream().mapToLong(Long::longValue).sum();
    }

    private void crash(String site) throws IOException {
        // The command that cuts it off can take longer to start than a transfer lasts.
        var neverResumed = estate.freeze("replica|agent|relay", site);
        estate.tollgate("wan", "cut", site);
        estate.kill("replica|agent|relay", site);
        trial.spark.killWorker(site);
    }

    private void recover(String site) throws IOException {
        estate.tollgate("wan", "heal");
        estate.tollgate("up");
        trial.spark.startWorker(site);
    }
}
