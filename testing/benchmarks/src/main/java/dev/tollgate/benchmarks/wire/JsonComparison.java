package dev.tollgate.benchmarks.wire;

import dev.tollgate.formats.Json;
import dev.tollgate.formats.JsonWriter;
import dev.tollgate.formats.PlainJson;
import dev.tollgate.formats.PlainQueries;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Query;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The JSON that is read and written by hand, against Jackson. Times are the thread's CPU time, the best of several rounds. */
public final class JsonComparison {
    private static final int ROUNDS = 25;
    private static final int EVENTS_PER_COMMIT = 100;

    private JsonComparison() {}

    /** Takes the name of a workload. */
    public static void main(String[] args) {
        List<Admitted> values = Admitted.of(args.length > 0 ? args[0] : "day");
        compare(
                "reading a query",
                values.stream().map(value -> Json.bytes(value.query())).toList(),
                json -> Json.parse(json, Query.class),
                json -> Objects.requireNonNull(PlainJson.read(json, in -> PlainQueries.read(in, null))));
        JsonWriter out = new JsonWriter();
        compare(
                "writing an admission's event",
                IntStream.range(0, values.size())
                        .mapToObj(seq -> eventOf(seq, values.get(seq)))
                        .toList(),
                Json::bytes,
                event -> out.value(event).take());
    }

    private static Event eventOf(int seq, Admitted value) {
        Instant time = Instant.ofEpochMilli(seq / EVENTS_PER_COMMIT);
        String id = value.query().id();
        return new Event.Admit(
                seq, time, id, value.query(), new Decision.Admission(id, value.placement(), seq / 7.0, 1));
    }

    private static <T> void compare(
            String what, List<T> values, Function<T, Object> jackson, Function<T, Object> hand) {
        if (!values.stream().allMatch(value -> Objects.deepEquals(jackson.apply(value), hand.apply(value)))) {
            throw new IllegalStateException("The two differ in " + what + ".");
        }
        double byJackson = Double.MAX_VALUE;
        double byHand = Double.MAX_VALUE;
        for (int round = 0; round < ROUNDS; round++) {
            byJackson = Math.min(byJackson, microsEach(values, jackson));
            byHand = Math.min(byHand, microsEach(values, hand));
        }
        System.out.printf("%s: %.2f us by Jackson, %.2f us by hand%n", what, byJackson, byHand);
    }

    private static <T> double microsEach(List<T> values, Function<T, Object> work) {
        List<Object> results = new ArrayList<>(values.size());
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        values.forEach(value -> results.add(work.apply(value)));
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / 1e3 / results.size();
    }
}
