package dev.tollgate.sparktrial;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Runs the statements, shows each placement, result and bill, and checks them. */
record Demo(Trial trial) {
    private static final int DAY = 3;
    private static final int ROWS_SHOWN = 4;

    /** The requests for data travel against its direction. */
    private static final int REQUEST_BYTES = 8000;

    void run(boolean shortForm) throws Exception {
        try (Analyst analyst = trial.placed(Map.of())) {
            List<Statement> statements = Statement.all().stream()
                    .filter(statement -> statement.inShortForm() || !shortForm)
                    .toList();
            for (Statement statement : statements) {
                show(analyst, statement);
            }
            System.out.println("\n== refusals");
            refused(analyst, "INSERT INTO customers VALUES (1, 'x')", "is kept at [iad]");
            refused(
                    analyst,
                    "CREATE TABLE stray USING parquet AS SELECT * FROM customers",
                    "does not know at which site");
            analyst.rows("SET spark.tollgate.maxUsd = 0");
            refused(analyst, "SELECT count(*) FROM readings", "over_budget");
            Bill all = trial.estate.bill("");
            trial.checks.that(all.isEachReleasedOnce(), "not every reservation was released once");
            System.out.printf(
                    "%n%d statements moved %s, for $%.6f.%n",
                    statements.size(), mb(all.measuredBytes()), Estate.usd(all.measuredBytes()));
        }
    }

    private void show(Analyst analyst, Statement statement) throws Exception {
        String sql = statement.sql(DAY);
        System.out.println("\n== " + statement.name() + "\n" + sql);
        LinkMeter meter = new LinkMeter();
        Analyst.Reply reply = meter.watch(trial.estate, () -> analyst.send(statement.name(), sql));
        Bill bill = trial.estate.bill(statement.name());
        bill.placements().forEach(line -> System.out.println("   placed  " + line));
        reply.rows().stream().limit(ROWS_SHOWN).forEach(row -> System.out.println("   row     " + row));
        System.out.printf("   result  %d rows in %.2f s%n", reply.rows().size(), reply.seconds());
        System.out.printf("   planned %s: $%.6f%n", mb(bill.plannedBytes()), Estate.usd(bill.plannedBytes()));
        System.out.printf("   moved   %s: $%.6f%n", mb(bill.measuredBytes()), Estate.usd(bill.measuredBytes()));
        Checks checks = trial.checks;
        checks.that(reply.error().isEmpty(), reply.error());
        checks.that(reply.rows().equals(trial.reference.rows(sql)), "the result is not plain Spark's");
        checks.that(!bill.admissions.isEmpty(), "it was not admitted");
        checkKeptToPlacement(reply, bill, meter);
    }

    private void checkKeptToPlacement(Analyst.Reply reply, Bill bill, LinkMeter meter) {
        Checks checks = trial.checks;
        checks.that(reply.shuffledBytes() == 0, "Spark shuffled " + reply.shuffledBytes() + " bytes between sites");
        for (String site : Lake.SITES) {
            int tasks = reply.tasksAtOnce().getOrDefault(trial.spark.host(site), 0);
            checks.that(
                    tasks * 1000L <= bill.reserved("millicores").getOrDefault(site, 0L),
                    tasks + " tasks ran at once at " + site);
        }
        Set<String> tooFast = meter.above(bill.reserved("kbps"));
        if (trial.estate.hasSpare) {
            tooFast.removeAll(bill.reserved("kbps").keySet());
        }
        checks.that(tooFast.isEmpty(), tooFast + " ran above the reserved rate");
        boolean large = meter.total().values().stream().anyMatch(bytes -> bytes > 400_000);
        checks.that(!large || !meter.above(Map.of()).isEmpty(), "the meter would miss a link that nothing reserved");
        meter.total().forEach((link, carried) -> {
            long measured = bill.measuredBytes().getOrDefault(link, 0L);
            checks.that(
                    carried <= 1.1 * bill.plannedBytes().getOrDefault(link, 0L) + REQUEST_BYTES,
                    link + " carried " + carried + " bytes, more than planned");
            checks.that(
                    Math.abs(carried - measured) <= 0.05 * carried + REQUEST_BYTES,
                    link + " carried " + carried + " bytes, but the bill has " + measured);
        });
    }

    private void refused(Analyst analyst, String sql, String why) {
        String error = analyst.send("refused", sql).join().error();
        System.out.println(sql + "\n   " + error);
        trial.checks.that(error.contains(why), "it was not refused with '" + why + "'");
    }

    static String mb(Map<String, Long> bytes) {
        return bytes.isEmpty()
                ? "nothing"
                : bytes.entrySet().stream()
                        .map(link -> String.format("%s %.3f MB", link.getKey(), link.getValue() / 1e6))
                        .collect(Collectors.joining(", "));
    }
}
