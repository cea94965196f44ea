package dev.tollgate.sparktrial;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Statements use the links and cores that nobody has reserved, and give the cores back. */
record Speeds(Trial trial, Analyst analyst) {
    /** So that small tables ask for several cores, and reserve next to nothing of a link. */
    static final Map<String, String> SETTINGS =
            Map.of("spark.tollgate.targetSeconds", "0.01", "spark.tollgate.linkShare", "0.001");

    private static final String DEADLINE = "spark.tollgate.finishWithinSeconds";

    /** A tenant with fewer runs reserves in full. */
    private static final int RUNS_TO_LEARN = 8;

    private static final double MOST_TAKE_BACK_S = 3;

    void run() throws Exception {
        idleLinks();
        for (int i = 0; i < RUNS_TO_LEARN; i++) {
            String sql = "SELECT count(*) FROM shipments WHERE day = 1 AND weight_kg = " + i;
            check(send("a run to learn from", sql, 600).join(), sql);
        }
        coresAreTakenBack("cores are taken back", Map.of(DEADLINE, "600"), 1000);
        coresAreTakenBack("preemptible work is slowed", Map.of("spark.tollgate.preemptible", "true"), 0);
        noRoomInTime();
    }

    /** Only the transfer is timed. The rest of a first statement is Spark warming up, which no link can hasten. */
    private void idleLinks() throws Exception {
        String sql = "SELECT count(DISTINCT checksum) FROM readings WHERE origin = 'sin' AND day = 1";
        LinkMeter meter = new LinkMeter();
        Analyst.Reply reply = meter.watch(trial.estate, () -> analyst.send("idle links", sql));
        Bill bill = check(reply, sql);
        double pacedS = bill.measuredBytes().get("iad>fra")
                / (125.0 * bill.reserved("kbps").get("iad>fra"));
        double movingS = meter.busySeconds("iad>fra");
        System.out.printf(
                "== idle links: %.1f s of %.1f s, where its reserved rate would take %.0f s%n",
                movingS, reply.seconds(), pacedS);
        trial.checks.that(
                meter.total().getOrDefault("iad>fra", 0L)
                        >= bill.measuredBytes().get("iad>fra"),
                "the emulator did not see the whole transfer");
        trial.checks.that(movingS < pacedS / 2, "it was held to its reserved rate");
    }

    private void coresAreTakenBack(String label, Map<String, String> terms, int mostMillicores) throws Exception {
        String sql = "SELECT sum(checksum %% 100), count(slept) FROM (SELECT checksum,"
                + " reflect('java.lang.Thread', 'sleep', %dL) AS slept"
                + " FROM readings WHERE origin = 'fra' AND shipment_id %% 500 = 0)";
        CompletableFuture<Analyst.Reply> running =
                analyst.send(new Analyst.Request(label, sql.formatted(60), terms, 0));
        Processes.await("several tasks", () -> tasks() > 1 || running.isDone());
        JsonNode placement =
                new Bill(trial.estate.events(), label).admissions.get(0).at("/decision/placement");
        trial.checks.that(
                placement.at("/reserved/millicores/fra").asInt() <= mostMillicores, "it reserved " + placement);
        String other = trial.estate.hold("other", Lake.HOME, Estate.CORES - 1);
        long heldNanos = System.nanoTime();
        Processes.await("one task", () -> tasks() <= 1);
        double tookS = (System.nanoTime() - heldNanos) / 1e9;
        System.out.printf("== %s: after %.1f s%n", label, tookS);
        trial.checks.that(tookS <= MOST_TAKE_BACK_S, "that is too late");
        trial.estate.release(other);
        Processes.await("its cores to come again", () -> tasks() > 1 || running.isDone());
        trial.checks.that(!running.isDone(), "it did not speed up again");
        check(running.join(), sql.formatted(0));
    }

    private void noRoomInTime() throws Exception {
        String label = "no room for its last stage in time";
        String other = trial.estate.hold("other", Lake.HOME, Estate.CORES);
        Analyst.Reply reply = send(label, "SELECT count(*) FROM readings WHERE origin = 'sin' AND day = 1", 8)
                .join();
        trial.estate.release(other);
        System.out.printf("== %s: after %.1f s, %s%n", label, reply.seconds(), reply.error());
        trial.checks.that(reply.error().contains(DEADLINE), "it did not stop for its deadline");
        trial.checks.that(reply.seconds() > 6 && reply.seconds() < 12, "it did not stop near its deadline");
        trial.checks.that(trial.estate.bill(label).isEachReleasedOnce(), "not every reservation was released once");
    }

    private int tasks() {
        return Collections.frequency(analyst.rows(Driver.RUNNING_TASKS), trial.spark.host(Lake.HOME));
    }

    private CompletableFuture<Analyst.Reply> send(String label, String sql, int withinS) {
        return analyst.send(new Analyst.Request(label, sql, Map.of(DEADLINE, "" + withinS), 0));
    }

    private Bill check(Analyst.Reply reply, String sql) throws Exception {
        trial.checks.that(
                reply.rows().equals(trial.reference.rows(sql)), "the result is not plain Spark's. " + reply.error());
        Bill bill = trial.estate.bill(reply.label());
        trial.checks.that(bill.isEachReleasedOnce(), "not every reservation was released once");
        return bill;
    }
}
