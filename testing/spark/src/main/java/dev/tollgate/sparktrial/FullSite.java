package dev.tollgate.sparktrial;

import java.util.List;

/** A scan whose site is full waits there first, and is moved only then. */
record FullSite(Trial trial, Analyst analyst) {
    void run() throws Exception {
        String label = "sin is full";
        String sql = "SELECT sum(checksum % 10) FROM readings WHERE origin = 'sin' AND day = 1";
        String other = trial.estate.hold("other", "sin", Estate.CORES);
        Analyst.Reply reply = analyst.send(label, sql).join();
        trial.estate.release(other);
        List<String> decisions = trial.estate.events().stream()
                .filter(event -> event.at("/query/labels/job").asText().equals(label))
                .map(event -> event.get("type").asText())
                .toList();
        System.out.println("== " + label + ": " + decisions + reply.error());
        trial.checks.that(reply.rows().equals(trial.reference.rows(sql)), "the result is not plain Spark's");
        trial.checks.that(decisions.indexOf("reject") == 0, "it was moved without a wait for sin");
        trial.checks.that(!reply.tasksAtOnce().containsKey(trial.spark.host("sin")), "it ran at sin");
    }
}
