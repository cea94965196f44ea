package dev.tollgate.sparktrial;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;

/** A draining site's files must cross a link, too narrow for them unless the stage plans time for that. It leaves iad draining. */
record DrainedSite(Trial trial, Analyst analyst) {
    private static final double GBPS = 0.005;

    void run() throws Exception {
        String label = "iad drains";
        String sql = "SELECT sum(checksum % 100) FROM readings WHERE origin = 'iad' AND day = 1";
        trial.estate.changeTopology(topology -> {
            topology.get("links").forEach(link -> ((ObjectNode) link).put("gbps", GBPS));
            for (JsonNode site : topology.get("sites")) {
                if (site.get("name").asText().equals("iad")) {
                    ((ObjectNode) site).put("state", "draining");
                }
            }
        });
        analyst.rows("SET spark.tollgate.maxWaitSeconds = 1");
        Analyst.Reply reply = analyst.send(label, sql).join();
        System.out.println("== " + label + ": " + reply.rows() + reply.error());
        trial.checks.that(reply.rows().equals(trial.reference.rows(sql)), "the result is not plain Spark's");
        trial.checks.that(!reply.tasksAtOnce().containsKey(trial.spark.host("iad")), "it ran at iad");
    }
}
