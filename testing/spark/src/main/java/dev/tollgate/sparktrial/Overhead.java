package dev.tollgate.sparktrial;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Times the statements on one idle cluster with fast links, with the extension and without. */
record Overhead(Trial trial) {
    private static final int WARM_UPS = 3;
    private static final int RUNS = 7;

    /** Each driver has half of each site, so that they can take turns. */
    private static final Map<String, String> HALF = Map.of("spark.cores.max", "18", "spark.executor.cores", "6");

    void run() throws Exception {
        Map<String, List<Double>> plainMs = new LinkedHashMap<>();
        Map<String, List<Double>> placedMs = new HashMap<>();
        try (Analyst plain = trial.spark.analyst("plain", trial.lake, HALF);
                Analyst placed = trial.placed(HALF)) {
            Analyst.Reply unplaced = plain.send("unplaced", "SELECT count(DISTINCT id) FROM shipments")
                    .join();
            trial.checks.that(
                    unplaced.shuffledBytes() > 0
                            && Collections.max(unplaced.tasksAtOnce().values()) > 1,
                    "the demo's checks would miss a query that ignores its placement");
            for (int run = 0; run < WARM_UPS + RUNS; run++) {
                for (Statement statement : Statement.all()) {
                    plainMs.computeIfAbsent(statement.name(), name -> new ArrayList<>())
                            .add(time(plain, statement));
                    placedMs.computeIfAbsent(statement.name(), name -> new ArrayList<>())
                            .add(time(placed, statement));
                }
            }
        }
        System.out.printf("%-46s %9s %9s %9s%n", "median of " + RUNS + " runs, in ms", "plain", "placed", "added");
        plainMs.forEach((name, ms) -> {
            double placed = median(placedMs.get(name));
            System.out.printf("%-46s %9.0f %9.0f %9.0f%n", name, median(ms), placed, placed - median(ms));
        });
    }

    private double time(Analyst analyst, Statement statement) {
        Analyst.Reply reply =
                analyst.send(UUID.randomUUID().toString(), statement.sql(3)).join();
        trial.checks.that(reply.error().isEmpty(), reply.error());
        return reply.seconds() * 1000;
    }

    private static double median(List<Double> ms) {
        return ms.stream().skip(WARM_UPS).sorted().toList().get(RUNS / 2);
    }
}
