package dev.tollgate.sparktrial;

import dev.tollgate.sparktrial.OverloadMix.Arrival;
import dev.tollgate.sparktrial.OverloadMix.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Sends dashboards and ETL writes over far links, whether or not the earlier ones have ended, and counts those on time. */
final class FarOverload {
    static final String WITH_DEADLINES = "deadlines";

    private static final int WARMING_ROUNDS = 6;

    private record Sent(Kind kind, String query, Path folder, CompletableFuture<Analyst.Reply> reply) {}

    private final FarTrial trial;
    private final OverloadMix mix =
            OverloadMix.valueOf(FarTrial.option("MIX", "steady").toUpperCase(Locale.ROOT));
    private final List<Sent> all = new ArrayList<>();

    FarOverload(FarTrial trial) {
        this.trial = trial;
    }

    /** Plain Spark at its best: dashboards get every free slot first, and shuffles are packed well. */
    static Map<String, String> tuned(Processes processes) throws IOException {
        Path pools = Files.writeString(
                processes.folder.resolve("pools.xml"),
                "<allocations><pool name='DASHBOARDS'><weight>5</weight><minShare>" + FarTrial.CORES * Lake.SITES.size()
                        + "</minShare></pool><pool name='ETL'><weight>1</weight></pool></allocations>");
        return Map.of(
                "spark.scheduler.mode", "FAIR",
                "spark.scheduler.allocation.file", pools.toUri().toString(),
                "spark.io.compression.codec", "zstd");
    }

    void run() throws Exception {
        trial.arms.values().stream().distinct().parallel().forEach(analyst -> {
            Random random = new Random(0);
            for (int round = 0; round < WARMING_ROUNDS; round++) {
                List<Sent> sent = new ArrayList<>();
                for (int i = 0; i < 6; i++) {
                    Kind kind = i == 0 && round % 2 == 0 ? Kind.ETL : Kind.DASHBOARDS;
                    sent.add(send(analyst, kind, mix.draw(kind, random), false));
                }
                sent.forEach(one -> one.reply().join());
            }
        });
        trial.delay();
        List<Arrival> arrivals = mix.arrivals(
                Long.parseLong(FarTrial.option("SEED", 1)), Double.parseDouble(FarTrial.option("LOAD_S", 60)));
        for (String arm : trial.arms.keySet()) {
            trial.countingUnpaidReads(() -> load(arm, arrivals));
        }
        trial.network.setDelayed(false);
        checkResults();
    }

    private void load(String arm, List<Arrival> arrivals) throws Exception {
        Analyst analyst = trial.arms.get(arm);
        boolean withDeadlines = arm.equals(WITH_DEADLINES);
        for (Kind kind : Kind.values()) {
            send(analyst, kind, mix.draw(kind, new Random(0)), withDeadlines)
                    .reply()
                    .join();
        }
        long before = trial.network.carried();
        long startNanos = System.nanoTime();
        List<Sent> sent = new ArrayList<>();
        for (Arrival arrival : arrivals) {
            TimeUnit.NANOSECONDS.sleep(startNanos + (long) (arrival.atS() * 1e9) - System.nanoTime());
            sent.add(send(analyst, arrival.kind(), arrival.query(), withDeadlines));
        }
        int value = 0;
        int onTime = 0;
        int admitted = 0;
        for (Kind kind : Kind.values()) {
            List<Sent> own = sent.stream().filter(one -> one.kind() == kind).toList();
            Map<String, Integer> counts = new TreeMap<>(Map.of("on time", 0));
            own.forEach(one -> counts.merge(outcome(one), 1, Integer::sum));
            value += kind.value * counts.get("on time");
            onTime += counts.get("on time");
            admitted += own.size() - counts.getOrDefault("refused", 0);
            System.out.printf(
                    "%-9s %-10s %3d of %3d on time %s%n", arm, kind, counts.remove("on time"), own.size(), counts);
        }
        System.out.printf(
                "%-9s value on time %d, %.0f%% of the admitted on time, %.0f MB%n",
                arm, value, 100.0 * onTime / Math.max(1, admitted), (trial.network.carried() - before) / 1e6);
        all.addAll(sent);
    }

    private Sent send(Analyst analyst, Kind kind, String query, boolean withDeadline) {
        String label = kind + "-" + UUID.randomUUID();
        Path folder = trial.out.resolve(label);
        Map<String, String> terms = new HashMap<>();
        terms.put("spark.tollgate.value", "" + kind.value);
        terms.put("spark.scheduler.pool", kind.name());
        terms.put("spark.tollgate.maxWaitSeconds", withDeadline ? "0" : "" + kind.maxWaitS);
        if (withDeadline) {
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
