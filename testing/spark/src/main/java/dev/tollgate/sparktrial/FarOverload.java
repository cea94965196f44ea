package dev.tollgate.sparktrial;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Sends dashboards and ETL writes over far links, whether or not the earlier ones have ended, and counts those on time. */
final class FarOverload {
    private enum Kind {
        DASHBOARDS(2, 15, 5, 10),
        ETL(0.25, 60, 1, 40);

        final double perS;
        final int dueS;
        final int value;
        final int maxWaitS;

        Kind(double perS, int dueS, int value, int maxWaitS) {
            this.perS = Double.parseDouble(FarTrial.option(name() + "_PER_S", perS));
            this.dueS = dueS;
            this.value = value;
            this.maxWaitS = maxWaitS;
        }

        String draw(Random random) {
            if (this == ETL) {
                // Its output is small, since plain Spark writes from any site for nothing.
                return "SELECT /*+ MERGE(orders) */ o_orderdate, sum(l_extendedprice * (1 - l_discount)) AS revenue,"
                        + " max(o_custkey) AS customer FROM lineitem JOIN orders ON l_orderkey = o_orderkey"
                        + " WHERE l_quantity > " + random.nextInt(10, 16) + " GROUP BY 1";
            }
            return random.nextBoolean()
                    ? "SELECT sum(l_extendedprice * l_discount) FROM lineitem WHERE l_quantity < 24"
                            + " AND year(l_shipdate) = " + random.nextInt(1993, 1998)
                    : "SELECT o_orderpriority, count(*) FROM orders WHERE o_totalprice > " + random.nextInt(1000, 9000)
                            + " GROUP BY 1";
        }
    }

    private record Arrival(double atS, Kind kind, String query) {}

    private record Sent(Kind kind, String query, Path folder, CompletableFuture<Analyst.Reply> reply) {}

    private final FarTrial trial;
    private final boolean statesDeadlines = FarTrial.option("DEADLINES", "off").equals("on");
    private final List<Sent> all = new ArrayList<>();

    FarOverload(FarTrial trial) {
        this.trial = trial;
    }

    void run(int seconds) throws Exception {
        trial.arms.values().parallelStream().forEach(analyst -> {
            Random random = new Random(0);
            for (int i = 0; i < 10; i++) {
                Kind kind = i < 8 ? Kind.DASHBOARDS : Kind.ETL;
                send(analyst, kind, kind.draw(random)).reply().join();
            }
        });
        trial.delay();
        List<Arrival> arrivals = arrivals(seconds);
        for (String arm : trial.arms.keySet()) {
            trial.countingUnpaidReads(() -> load(arm, arrivals));
        }
        trial.network.setDelayed(false);
        checkResults();
    }

    private static List<Arrival> arrivals(int seconds) {
        Random random = new Random(Long.parseLong(FarTrial.option("SEED", 1)));
        List<Arrival> arrivals = new ArrayList<>();
        for (Kind kind : Kind.values()) {
            for (double atS = random.nextDouble() / kind.perS;
                    atS < seconds;
                    atS += random.nextDouble(0.5, 1.5) / kind.perS) {
                arrivals.add(new Arrival(atS, kind, kind.draw(random)));
            }
        }
        arrivals.sort(Comparator.comparingDouble(Arrival::atS));
        return arrivals;
    }

    private void load(String arm, List<Arrival> arrivals) throws Exception {
        Analyst analyst = trial.arms.get(arm);
        Map<Kind, Double> aloneS = new HashMap<>();
        for (Kind kind : Kind.values()) {
            aloneS.put(
                    kind,
                    send(analyst, kind, kind.draw(new Random(0))).reply().join().seconds());
        }
        long before = trial.network.carried();
        long startNanos = System.nanoTime();
        List<Sent> sent = new ArrayList<>();
        for (Arrival arrival : arrivals) {
            TimeUnit.NANOSECONDS.sleep(startNanos + (long) (arrival.atS() * 1e9) - System.nanoTime());
            sent.add(send(analyst, arrival.kind(), arrival.query()));
        }
        for (Kind kind : Kind.values()) {
            List<Sent> own = sent.stream().filter(one -> one.kind() == kind).toList();
            Map<String, Integer> counts = new TreeMap<>(Map.of("on time", 0));
            own.forEach(one -> counts.merge(outcome(one), 1, Integer::sum));
            System.out.printf(
                    "%-8s %-10s %3d of %3d on time %s. One alone takes %.1f s.%n",
                    arm, kind, counts.remove("on time"), own.size(), counts, aloneS.get(kind));
        }
        System.out.printf("%-8s moved %.0f MB%n", arm, (trial.network.carried() - before) / 1e6);
        all.addAll(sent);
    }

    private Sent send(Analyst analyst, Kind kind, String query) {
        String label = kind + "-" + UUID.randomUUID();
        Path folder = trial.out.resolve(label);
        Map<String, String> terms = new HashMap<>();
        terms.put("spark.tollgate.value", "" + kind.value);
        terms.put("spark.tollgate.maxWaitSeconds", "" + kind.maxWaitS);
        if (statesDeadlines) {
            terms.put("spark.tollgate.finishWithinSeconds", "" + kind.dueS);
        }
        String sql = kind == Kind.ETL ? "INSERT OVERWRITE DIRECTORY '" + folder + "' USING parquet " + query : query;
        return new Sent(kind, query, folder, analyst.send(new Analyst.Request(label, sql, terms, kind.dueS)));
    }

    private String outcome(Sent sent) {
        Analyst.Reply reply = sent.reply().join();
        if (reply.error().contains("did not admit")) {
            return "refused";
        }
        if (reply.seconds() >= sent.kind().dueS || reply.error().contains("finishWithinSeconds")) {
            return "late";
        }
        trial.checks.that(reply.error().isEmpty(), sent.query() + " failed: " + reply.error());
        return reply.error().isEmpty() ? "on time" : "failed";
    }

    private void checkResults() {
        Map<String, List<String>> right = new HashMap<>();
        for (Sent sent : all) {
            Analyst.Reply reply = sent.reply().join();
            if (reply.error().isEmpty()) {
                List<String> rows = sent.kind() == Kind.ETL
                        ? trial.plain.rows("SELECT * FROM parquet.`" + sent.folder() + "`")
                        : reply.rows();
                List<String> expected = right.computeIfAbsent(sent.query(), query -> sorted(trial.plain.rows(query)));
                trial.checks.that(sorted(rows).equals(expected), "a wrong result for " + sent.query());
            }
        }
    }

    private static List<String> sorted(List<String> rows) {
        return rows.stream().sorted().toList();
    }
}
