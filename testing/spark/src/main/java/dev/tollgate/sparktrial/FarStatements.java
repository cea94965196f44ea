package dev.tollgate.sparktrial;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Times TPC-H statements one at a time, on an idle estate, with and without Tollgate. */
record FarStatements(FarTrial trial) {
    static final String SIX = "1 3 5 6 12 14";
    static final String ALL = "1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22";

    private record Cost(double seconds, long bytes) {
        Cost plus(Cost other) {
            return new Cost(seconds + other.seconds, bytes + other.bytes);
        }

        void print(String arm) {
            System.out.printf("   %s %6.2f s %6.1f MB", arm, seconds, bytes / 1e6);
        }
    }

    /** Each runs once before it is timed, with no delay. */
    void run(String statements, boolean delayed) throws Exception {
        List<Integer> numbers = Stream.of(
                        FarTrial.option("STATEMENTS", statements).split(" "))
                .map(Integer::valueOf)
                .toList();
        Map<Integer, List<String>> right = new HashMap<>();
        var warm = CompletableFuture.runAsync(
                () -> numbers.forEach(number -> right.put(number, trial.plain.rows(trial.tables.statement(number)))));
        List<List<String>> first = numbers.stream()
                .map(trial.tables::statement)
                .map(trial.placed::rows)
                .toList();
        warm.join();
        trial.checks.that(first.equals(numbers.stream().map(right::get).toList()), "a first run's result differs");
        if (delayed) {
            trial.delay();
        }
        trial.countingUnpaidReads(() -> time(numbers, right));
    }

    private void time(List<Integer> numbers, Map<Integer, List<String>> right) throws IOException {
        Map<String, Cost> totals = new HashMap<>();
        for (int number : numbers) {
            System.out.printf("q%-4d", number);
            // By turns, so that both meet the same load on the machine.
            for (String arm : trial.arms.keySet()) {
                long before = trial.network.carried();
                Analyst.Reply reply = trial.arms
                        .get(arm)
                        .send("q" + number, trial.tables.statement(number))
                        .join();
                Cost cost = new Cost(reply.seconds(), trial.network.carried() - before);
                cost.print(arm);
                totals.merge(arm, cost, Cost::plus);
                trial.checks.that(
                        reply.error().isEmpty() && reply.rows().equals(right.get(number)),
                        "the result differs. " + reply.error());
            }
            System.out.println();
        }
        System.out.print("total");
        trial.arms.keySet().forEach(arm -> totals.get(arm).print(arm));
        System.out.println();
    }
}
