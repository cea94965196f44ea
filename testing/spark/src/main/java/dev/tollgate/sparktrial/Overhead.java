package dev.tollgate.sparktrial;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Times the statements on one idle cluster with fast links, with the extension and without. */
record Overhead(Trial trial) {
    private static final int WARM_UPS = 3;
    private static final int RUNS = 7;

    void run() throws Exception {
        Map<String, Double> plain = medians(trial.spark.analyst("plain", trial.lake, Map.of()));
        Map<String, Double> placed = medians(trial.placed(Map.of()));
        System.out.printf("%-46s %9s %9s %9s%n", "median of " + RUNS + " runs, in ms", "plain", "placed", "added");
        plain.forEach((name, ms) ->
                System.out.printf("%-46s %9.0f %9.0f %9.0f%n", name, ms, placed.get(name), placed.get(name) - ms));
    }

    private Map<String, Double> medians(Analyst analyst) throws IOException {
        try (analyst) {
            Map<String, List<Double>> times = new LinkedHashMap<>();
            for (int run = 0; run < WARM_UPS + RUNS; run++) {
                for (Statement statement : Statement.all()) {
                    Analyst.Reply reply = analyst.send(statement.name() + run, statement.sql(3))
                            .join();
                    trial.checks.that(reply.error().isEmpty(), reply.error());
                    times.computeIfAbsent(statement.name(), name -> new ArrayList<>())
                            .add(reply.seconds() * 1000);
                }
            }
            Map<String, Double> medians = new LinkedHashMap<>();
            times.forEach((name, ms) -> medians.put(
                    name, ms.stream().skip(WARM_UPS).sorted().toList().get(RUNS / 2)));
            return medians;
        }
    }
}
