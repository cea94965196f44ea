package dev.tollgate.sparktrial;

import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The three sites meet only at a fourth, which has no Spark. A statement that loses a site must still cross it. */
record Hub(Trial trial, Analyst analyst) {
    static final Map<String, Double> USD_PER_GB = Map.of("fra lon", 0.01, "lon sin", 0.01, "iad lon", 0.05);

    void run() throws Exception {
        String label = "sin is lost, and iad has a copy";
        String sql = "SELECT count(DISTINCT md5(string(id))) FROM shipments WHERE origin = 'sin' AND day = 1";
        trial.estate.bill("");
        CompletableFuture<Analyst.Reply> running;
        try (Hold hold = Hold.under(trial.lake.root().resolve("shipments/origin=sin"))) {
            String other = trial.estate.hold("other", "iad", Estate.CORES);
            running = analyst.send(label, sql);
            hold.awaitTask(running);
            trial.estate.release(other);
            trial.estate.kill("relay", "sin");
        }
        Analyst.Reply reply = running.join();
        System.out.println("== " + label + ": " + reply.rows() + reply.error());
        trial.checks.that(reply.rows().equals(trial.reference.rows(sql)), "the result is not plain Spark's");
        trial.checks.that(reply.tasksAtOnce().containsKey(trial.spark.host("sin")), "it did not begin at sin");
    }
}
