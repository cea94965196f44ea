package dev.tollgate.sparktrial;

import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Each statement gives plain Spark's result, whatever Tollgate would say, and the driver's log has what it would. */
final class ShadowMode {
    private static final String DRIVER = "shadow";

    private final Trial trial;
    private final Cable cable;
    private final Analyst analyst;
    private int sent;

    ShadowMode(Trial trial) throws Exception {
        this.trial = trial;
        cable = new Cable(trial.estate.url("agent", Lake.HOME));
        Map<String, String> settings = trial.estate.settings(trial.spark::host);
        settings.putAll(Processes.UNTIMED);
        settings.put("spark.tollgate.mode", "shadow");
        settings.put("spark.tollgate.url", cable.url());
        settings.put("spark.tollgate.folder.pay.path", pay());
        settings.put("spark.tollgate.folder.pay.sites", "sin");
        settings.put("spark.tollgate.folder.pay.allowedSites", "sin");
        analyst = trial.spark.analyst(DRIVER, trial.lake, settings);
    }

    void run() throws Exception {
        for (Statement statement : Statement.all()) {
            expect(statement.sql(3), "would admit");
        }
        // Plain Spark prunes these partitions at run time.
        expect(
                "SELECT count(*) FROM shipments s JOIN customers c ON s.day = c.id WHERE c.segment = 'retail'",
                "would admit");
        expect("SELECT count(*) FROM shipments WHERE day = (SELECT min(id) + 2 FROM customers)", "would admit");
        expect("SET spark.sql.adaptive.enabled", "would allow");

        trial.reference.rows("CREATE TABLE pay USING parquet LOCATION '" + pay() + "' AS SELECT 55555 AS salary");
        expect("SELECT * FROM parquet.`" + pay() + "`", "would refuse", "may reach only [sin]");
        expect("INSERT OVERWRITE DIRECTORY '" + pay() + "' USING parquet SELECT 1", "would refuse", "is kept at [sin]");
        String far = "SELECT id FROM shipments WHERE origin = 'iad' AND weight_kg > 998 ORDER BY id";
        analyst.rows("SET spark.tollgate.maxUsd = 0");
        expect(far, "would refuse", "over_budget");
        analyst.rows("RESET spark.tollgate.maxUsd");
        trial.checks.that(
                trial.estate.events().stream()
                        .noneMatch(event -> event.path("id").asText().contains("spark-")),
                "a statement left a record in Tollgate");

        String other = trial.estate.hold("other", Lake.HOME, Estate.CORES);
        expect("SELECT sum(id) FROM range(10)", "would queue");
        trial.estate.release(other);
        cable.cut();
        expect(far, "has no quote");
        cable.mend();
        expect(far, "would admit", "shipments-iad at");
        analyst.finish();
    }

    private String pay() {
        return trial.lake.root().resolve("pay").toString();
    }

    private void expect(String sql, String... words) throws Exception {
        String mark = "/* " + ++sent + " */ ";
        List<String> rows = analyst.rows(mark + sql);
        Processes.await("the verdict on " + sql, () -> logged(mark).isPresent());
        String verdict = logged(mark).orElseThrow();
        System.out.println(verdict);
        trial.checks.that(rows.equals(trial.reference.rows(sql)), "its rows are not plain Spark's");
        trial.checks.that(List.of(words).stream().allMatch(verdict::contains), "it lacks " + List.of(words));
    }

    private Optional<String> logged(String mark) throws Exception {
        return Files.readAllLines(trial.processes.folder.resolve(DRIVER + ".log")).stream()
                .filter(line -> line.contains("Shadow: ") && line.contains(mark))
                .findFirst();
    }
}
