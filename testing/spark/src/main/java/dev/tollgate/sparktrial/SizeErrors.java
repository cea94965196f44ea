package dev.tollgate.sparktrial;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** Runs each statement for six different days, and compares what was expected with what was used. */
record SizeErrors(Trial trial) {
    void run() throws Exception {
        try (Analyst analyst = trial.placed(Map.of())) {
            // A cold JVM spends most of a first query on itself.
            for (int i = 0; i < 20; i++) {
                analyst.rows("SELECT s.status, max(r.seq) FROM shipments s JOIN readings r ON s.id = r.shipment_id"
                        + " WHERE s.day = 8 AND r.day = 8 GROUP BY 1");
            }
            System.out.println("earlier runs | statements | core-seconds wrong by: median, worst");
            int earlier = 0;
            for (int day : List.of(4, 2, 6, 3, 7, 5)) {
                List<Double> factors = new ArrayList<>();
                for (Statement statement : Statement.all()) {
                    if (statement.text().contains("?")) {
                        String label = "day " + day + " " + statement.name();
                        trial.checks.that(
                                analyst.send(label, statement.sql(day))
                                        .join()
                                        .error()
                                        .isEmpty(),
                                label);
                        Bill bill = trial.estate.bill(label);
                        double ratio = expectedCoreS(bill) / usedCoreS(bill);
                        factors.add(Math.max(ratio, 1 / ratio));
                    }
                }
                Collections.sort(factors);
                System.out.printf(
                        "%12d | %10d | %.2fx, %.2fx%n",
                        earlier++, factors.size(), factors.get(factors.size() / 2), factors.get(factors.size() - 1));
            }
        }
    }

    private static double expectedCoreS(Bill bill) {
        return bill.admissions.stream()
                .mapToDouble(admission ->
                        admission.at("/query/labels/expected_core_s").asDouble())
                .sum();
    }

    private static double usedCoreS(Bill bill) {
        return bill.usage.stream()
                .mapToDouble(actual -> actual.path("core_s").asDouble())
                .sum();
    }
}
