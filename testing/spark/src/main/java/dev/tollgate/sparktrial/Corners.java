package dev.tollgate.sparktrial;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.StreamSupport;

/** The less usual plans and ways to read a result, each compared with plain Spark. */
record Corners(Trial trial) {
    private static final List<String> STATEMENTS = List.of(
            "SELECT 1 + 1",
            "SELECT sum(id) FROM range(1000)",
            "SELECT count(*) FROM (SELECT * FROM readings LIMIT 7)",
            "SELECT id FROM shipments WHERE day = 2 ORDER BY id LIMIT 3 OFFSET 5",
            "SELECT id FROM shipments WHERE day = 2 AND weight_kg = 1 ORDER BY id OFFSET 5",
            "SELECT count(DISTINCT monotonically_increasing_id) FROM (SELECT monotonically_increasing_id() AS"
                    + " monotonically_increasing_id FROM shipments WHERE day = 2)",
            "SELECT count(*), count(s.id), count(c.id) FROM (SELECT * FROM shipments WHERE day = 1 AND id < 50) s"
                    + " FULL JOIN customers c ON s.customer_id < c.id - 1990",
            "SELECT count(*) FROM customers c WHERE EXISTS (SELECT 1 FROM shipments s WHERE s.day = 1 AND"
                    + " s.customer_id = c.id AND s.weight_kg > 990)",
            "SELECT count(*) FROM shipments a JOIN shipments b ON a.id = b.id + 1 WHERE a.day = 1 AND b.day = 1",
            "SELECT s.id, count(*) FROM shipments s JOIN readings r ON s.id = r.shipment_id"
                    + " WHERE s.day = 1 AND r.day = 1 GROUP BY s.id ORDER BY 2 DESC, 1 LIMIT 3",
            "SELECT count(*) FROM shipments s JOIN readings r ON s.id = r.shipment_id WHERE s.day = 1 AND r.day = 99",
            "SELECT count(*) FROM shipments s JOIN (SELECT * FROM customers WHERE id < 0) c ON s.customer_id = c.id",
            "SELECT v.name, count(*) FROM shipments s JOIN VALUES ('ant', 'A'), ('bee', 'B') v(carrier, name)"
                    + " ON s.carrier = v.carrier WHERE day = 1 GROUP BY 1 ORDER BY 1",
            "SELECT count(*) FROM readings WHERE day = (SELECT min(id) + 2 FROM customers)",
            "SELECT carrier, array_size(collect_set(customer_id)), max(status), percentile(weight_kg, 0.5)"
                    + " FROM shipments WHERE day = 1 GROUP BY 1 ORDER BY 1",
            "SELECT count(*) FROM (SELECT customer_id FROM shipments WHERE day = 1 EXCEPT SELECT id FROM customers"
                    + " WHERE id > 9)",
            "SELECT part, count(*) FROM shipments LATERAL VIEW explode(split(carrier, '')) AS part WHERE day = 1"
                    + " GROUP BY 1 ORDER BY 1",
            "CACHE TABLE light AS SELECT * FROM shipments WHERE weight_kg < 5",
            "SELECT count(*) FROM light l JOIN readings r ON l.id = r.shipment_id WHERE r.day = 1",
            Driver.AS_RDD + "SELECT id, carrier FROM shipments WHERE day = 1 AND weight_kg = 7 ORDER BY id",
            Driver.AS_ITERATOR + "SELECT id, carrier FROM shipments WHERE day = 1 AND weight_kg = 8 ORDER BY id");

    void run() throws Exception {
        try (Analyst analyst = trial.placed(Map.of("spark.tollgate.targetSeconds", "0.01"))) {
            for (String sql : STATEMENTS) {
                compare(analyst, "corner " + STATEMENTS.indexOf(sql), sql);
            }
            splitOverSites(analyst);
            String error = analyst.send("fault", "SELECT sum(id DIV (day - 1)) FROM shipments")
                    .join()
                    .error();
            trial.checks.that(error.contains("DIVIDE_BY_ZERO"), "a fault of the query's own came as: " + error);
            trial.checks.that(trial.estate.bill("").isEachReleasedOnce(), "not every reservation was released once");
        }
    }

    /** A table of CSV files at fra, which has one core fewer free than the quarter of a site that its scan asks for. */
    private void splitOverSites(Analyst analyst) throws Exception {
        String table = "CREATE TABLE many (id BIGINT, carrier STRING) USING csv LOCATION '"
                + trial.lake.root().resolve("written/many") + "'";
        trial.reference.rows(table);
        trial.reference.rows("INSERT INTO many SELECT /*+ REPARTITION(40) */ id, carrier FROM shipments");
        analyst.rows(table);
        analyst.rows("SET spark.tollgate.value = 1000000");
        trial.estate.bill("");
        Path hog = Files.writeString(
                trial.lake.root().resolve("hog.yaml"),
                "{id: hog, duration_s: 60, value: 1e9, lease_s: 600, compute_sites: [fra], inputs: [{sites: [fra], gb: 0, cores: %d}]}"
                        .formatted(Estate.CORES - (Estate.CORES / 4 - 1)));
        trial.estate.tollgate("submit", hog);
        compare(analyst, "split", "SELECT carrier, count(*), sum(id) FROM many GROUP BY 1 ORDER BY 1");
        trial.estate.release("hog");
        Bill bill = trial.estate.bill("split");
        bill.placements().forEach(line -> System.out.println("   placed  " + line));
        System.out.println(
                "   planned " + Demo.mb(bill.plannedBytes()) + "\n   moved   " + Demo.mb(bill.measuredBytes()));
        trial.checks.that(bill.reserved("millicores").size() > 1, "it ran at one site");
        trial.checks.that(sitesOfFirstInput(bill) > 1, "the scan was not split");
        bill.measuredBytes()
                .forEach((link, bytes) -> trial.checks.that(
                        bytes <= 1.1 * bill.plannedBytes().getOrDefault(link, 0L),
                        link + " carried more than planned"));
    }

    /** A scan that moves whole has cores at two sites too, since its last steps stay at the driver's. */
    private static long sitesOfFirstInput(Bill bill) {
        return StreamSupport.stream(
                        bill.admissions.get(0).at("/decision/placement/parts").spliterator(), false)
                .filter(part -> part.get("input").asInt() == 0)
                .map(part -> part.get("site").asText())
                .distinct()
                .count();
    }

    private void compare(Analyst analyst, String label, String sql) {
        Analyst.Reply reply = analyst.send(label, sql).join();
        System.out.println(sql + "\n   " + reply.rows().stream().limit(3).toList());
        trial.checks.that(reply.error().isEmpty(), reply.error());
        trial.checks.that(reply.rows().equals(trial.reference.rows(sql)), "the result is not plain Spark's");
        trial.checks.that(reply.shuffledBytes() == 0, "Spark shuffled between sites");
    }
}
