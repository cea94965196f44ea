package dev.tollgate.sparktrial;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A statement reserves one stage at a time, so it fits however many fragments it has. Once begun, it keeps its room. */
record Stages(Trial trial, Analyst analyst) {
    private static final String AT_SIN = " FROM readings WHERE origin = 'sin' AND day = 1";
    private static final String COUNT = "SELECT count(*)" + AT_SIN;

    /** Its first stage fills its tenant's quota, so it can hold no room for the last. */
    private static final String WITHOUT_ROOM =
            Driver.loggedInAs(Estate.SMALL_TENANT) + "SELECT count(*) FROM readings WHERE origin <> 'fra' AND day = 1";

    private static final String OTHER_TENANT = "other";

    /** The 10 s for which Tollgate may be out of reach, and half a second to report it. */
    private static final double MOST_OUTAGE_S = 10.5;

    private static final int BRIEF_OUTAGE_S = 6;

    void run(boolean shortForm) throws Exception {
        analyst.rows("SET spark.tollgate.maxWaitSeconds = 0");
        finishes("more parts than the estate has cores", branches(Estate.CORES + 1));
        if (!shortForm) {
            finishes("more parts than a query has inputs", branches(90));
        }
        finishes("a tenant that may hold two cores", Driver.loggedInAs(Estate.SMALL_TENANT) + branches(3));
        coresOrLinks();
        linksAreNearlyFull();
        homeIsFull();
        keepsItsRoom("the driver's site is wanted halfway", "", OTHER_TENANT, Estate.CORES);
        overBudgetBeforeItBegins();
        marginsFitMaxUsd();
        if (!shortForm) {
            keepsItsRoom("the quota is wanted halfway", Driver.loggedInAs(Estate.SMALL_TENANT), Estate.SMALL_TENANT, 2);
        }
        analyst.rows("RESET spark.tollgate.maxWaitSeconds");
    }

    /** The analyst reaches Tollgate by that cable. */
    void runOutages(Cable cable) throws Exception {
        analyst.rows("SET spark.tollgate.maxWaitSeconds = 0");
        brieflyDownBetweenStages("Tollgate is briefly frozen", () -> trial.estate.freeze("replica|agent", ".*"));
        brieflyDownBetweenStages("Tollgate is briefly cut off", () -> {
            trial.checks.that(cable.cut() > 0, "no connection was broken");
            return cable::mend;
        });
        downBetweenStages();
        analyst.rows("RESET spark.tollgate.maxWaitSeconds");
    }

    /** Each branch has a part for each site. */
    private static String branches(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> "SELECT count(*) AS n FROM shipments WHERE day = 1 AND weight_kg = " + i)
                .collect(Collectors.joining(" UNION ALL ", "SELECT sum(n), max(n) FROM (", ")"));
    }

    private void coresOrLinks() throws Exception {
        Bill bill = finishes("cores, and then links", "SELECT count(DISTINCT checksum)" + AT_SIN);
        trial.checks.that(bill.measuredBytes().getOrDefault("iad>fra", 0L) > 1_000_000, "its rows did not move");
        for (JsonNode admission : bill.admissions) {
            long kbps =
                    admission.at("/decision/placement/reserved/kbps/iad>fra").asLong();
            trial.checks.that(
                    admission
                                    .at("/decision/placement/reserved/millicores")
                                    .toString()
                                    .equals("{\"fra\":1000}")
                            || kbps * 125 * admission.at("/query/duration_s").asDouble() < 100_000,
                    "a stage held both the link for its rows, and other cores than the one for the last stage");
        }
    }

    /** What is left of the links into fra is too little for its rows' usual rate. It keeps its core there, and fetches slowly. */
    private void linksAreNearlyFull() throws Exception {
        String label = "the links are nearly full";
        List<String> others =
                List.of(trial.estate.holdLinkHome("sin", 99.994), trial.estate.holdLinkHome("iad", 99.994));
        Bill bill = finishes(label, "SELECT count(DISTINCT checksum - shipment_id)" + AT_SIN);
        others.forEach(other -> trial.estate.release(other));
        bill.placements().forEach(line -> System.out.println("   placed  " + line));
        List<Boolean> replaces = bill.admissions.stream()
                .map(admission -> admission.at("/query/replaces").isTextual())
                .toList();
        // The scan, its room alone, the fetch beside that, and the last stage.
        trial.checks.that(replaces.equals(List.of(false, true, false, true)), "its stages replaced so: " + replaces);
    }

    private void homeIsFull() throws Exception {
        String other = trial.estate.hold(OTHER_TENANT, Lake.HOME, Estate.CORES);
        String label = "its last stage has no room";
        String error = analyst.send(label, COUNT).join().error();
        trial.checks.that(error.contains("did not admit the query"), "it was not refused: " + error);
        trial.checks.that(trial.estate.bill(label).admissions.isEmpty(), "it was refused halfway");
        CompletableFuture<Analyst.Reply> running = keptFromItsLastStage("the driver's site is full");
        trial.estate.release(other);
        check(running.join(), WITHOUT_ROOM);
    }

    private void brieflyDownBetweenStages(String label, Callable<AutoCloseable> outage) throws Exception {
        String other = trial.estate.hold(OTHER_TENANT, Lake.HOME, Estate.CORES);
        CompletableFuture<Analyst.Reply> running = keptFromItsLastStage(label);
        try (AutoCloseable down = outage.call()) {
            TimeUnit.SECONDS.sleep(BRIEF_OUTAGE_S);
        }
        trial.estate.release(other);
        List<String> causes = check(running.join(), WITHOUT_ROOM).causes();
        trial.checks.that(causes.equals(List.of("completed", "completed")), "its stages were released as " + causes);
    }

    private void downBetweenStages() throws Exception {
        String label = "Tollgate is down between two stages";
        String other = trial.estate.hold(OTHER_TENANT, Lake.HOME, Estate.CORES);
        CompletableFuture<Analyst.Reply> running = keptFromItsLastStage(label);
        trial.estate.kill("replica|agent", ".*");
        long downNanos = System.nanoTime();
        String error = running.join().error();
        double seconds = (System.nanoTime() - downNanos) / 1e9;
        System.out.printf("%n== %s%n   after %.1f s: %s%n", label, seconds, error);
        trial.checks.that(error.contains("Tollgate cannot be reached"), "it did not fail for that");
        trial.checks.that(seconds >= 8 && seconds <= MOST_OUTAGE_S, "it did not fail after about 10 s");
        trial.estate.tollgate("up");
        trial.estate.release(other);
        finishes("the same statement, once Tollgate is back", COUNT);
        Bill bill = trial.estate.bill(label);
        System.out.println("   the failed statement's releases: " + bill.causes());
        trial.checks.that(bill.isEachReleasedOnce(), "the failed statement did not release each reservation once");
        // Its last stage may be admitted before the client withdraws it, but must not be left to expire.
        trial.checks.that(
                List.of(List.of("completed"), List.of("completed", "cancelled")).contains(bill.causes()),
                "those are not the right causes");
    }

    private CompletableFuture<Analyst.Reply> keptFromItsLastStage(String label) throws Exception {
        trial.estate.bill("");
        CompletableFuture<Analyst.Reply> running = analyst.send(label, WITHOUT_ROOM);
        // It first tries to take over its first stage's room, and then waits.
        Processes.await("its last stage to be rejected", () -> rejections(label) > 1 || running.isDone());
        trial.checks.that(new Bill(trial.estate.events(), label).admissions.size() == 1, "it had not begun");
        return running;
    }

    private void overBudgetBeforeItBegins() throws Exception {
        String label = "only a later stage costs money";
        analyst.rows("SET spark.tollgate.maxUsd = 0");
        String error = analyst.send(label, "SELECT checksum" + AT_SIN).join().error();
        analyst.rows("RESET spark.tollgate.maxUsd");
        System.out.printf("%n== %s%n   %s%n", label, error);
        trial.checks.that(error.contains("over_budget"), "it was not refused");
        trial.checks.that(trial.estate.bill(label).admissions.isEmpty(), "it was refused halfway");
    }

    /** Several stages read through relays, and maxUsd leaves room for half of their margins. */
    private void marginsFitMaxUsd() throws Exception {
        String sql =
                "SELECT count(DISTINCT checksum)" + AT_SIN + " AND checksum <= (SELECT max(checksum)" + AT_SIN + ")";
        checkResult(analyst.send("its sizes are learned", sql).join(), sql);
        Bill free = checkResult(analyst.send("with no maxUsd", sql).join(), sql);
        double maxUsd = (free.plannedUsd() + free.usd()) / 2;
        analyst.rows("SET spark.tollgate.maxUsd = " + String.format(Locale.ROOT, "%.9f", maxUsd));
        Bill capped =
                checkResult(analyst.send("margins count toward maxUsd", sql).join(), sql);
        analyst.rows("RESET spark.tollgate.maxUsd");
        System.out.printf(
                "   planned $%.6f, billed $%.6f of $%.6f, and $%.6f with no cap%n",
                capped.plannedUsd(), capped.usd(), maxUsd, free.usd());
        trial.checks.that(capped.claims.size() > 1, "it had only one margin");
        trial.checks.that(capped.usd() <= maxUsd + 1e-9, "it was billed more than maxUsd");
    }

    /** While the first stage runs, a far more valuable query comes for all the cores that the last could have. */
    private void keepsItsRoom(String label, String login, String tenant, int cores) throws Exception {
        String sql = "SELECT sum(checksum % 100)" + AT_SIN;
        CompletableFuture<Analyst.Reply> running;
        CompletableFuture<String> other;
        try (Hold hold = Hold.under(trial.lake.root().resolve("readings/origin=sin"))) {
            running = analyst.send(label, login + sql);
            hold.awaitTask(running);
            other = trial.estate.awaitTurn(tenant, Lake.HOME, cores);
            trial.checks.that(!other.isDone(), "no core was held for its last stage");
        }
        Processes.await("its end", () -> rejections(label) > 0 || running.isDone());
        trial.checks.that(rejections(label) == 0, "its last stage had to wait");
        trial.estate.release(other.join());
        checkResult(running.join(), sql);
    }

    /** Of its last stage. */
    private long rejections(String label) throws Exception {
        return trial.estate.events().stream()
                .filter(event -> event.get("type").asText().equals("reject")
                        && event.at("/query/labels/job").asText().equals(label)
                        && event.at("/query/inputs/0/name").asText().startsWith("final steps"))
                .count();
    }

    private Bill finishes(String label, String sql) throws Exception {
        return check(analyst.send(label, sql).join(), sql);
    }

    private Bill checkResult(Analyst.Reply reply, String sql) throws Exception {
        Bill bill = trial.estate.bill(reply.label());
        System.out.printf(
                "%n== %s%n   %s after %.1f s, in %d stages%n",
                reply.label(), reply.rows(), reply.seconds(), bill.admissions.size());
        List<String> right = trial.reference.rows(sql);
        trial.checks.that(reply.rows().equals(right), "the result is not plain Spark's. " + reply.error());
        trial.checks.that(bill.isEachReleasedOnce(), "not every reservation was released once");
        return bill;
    }

    private Bill check(Analyst.Reply reply, String sql) throws Exception {
        Bill bill = checkResult(reply, sql);
        Map<String, Long> reserved = bill.reserved("millicores");
        for (String site : Lake.SITES) {
            int tasks = reply.tasksAtOnce().getOrDefault(trial.spark.host(site), 0);
            trial.checks.that(
                    tasks * 1000L <= reserved.getOrDefault(site, 0L), tasks + " tasks ran at once at " + site);
        }
        return bill;
    }
}
