package dev.tollgate.testbed.bench;

import dev.tollgate.audit.Audit;
import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.console.LiveHistory;
import dev.tollgate.model.Event;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Times the parts of the interface that decide nothing. */
final class Rest {
    private static final int CALLS = 201;

    private Rest() {}

    static void measure(Trial trial, Venue venue, Map<String, Double> figures) throws IOException {
        Topology topology = venue.layout().topology();
        List<TraceLine> trace = Drive.stream(trial.workload(topology)).toList();
        try (TollgateClient client = TollgateClient.connect(venue.client());
                Audit audit = new Audit()) {
            figures.put(
                    "quote_ms",
                    medianMs(call -> client.quote(trace.get(call % trace.size()).query())));
            figures.put("capacity_ms", medianMs(call -> client.capacity()));
            Stopwatch reading = new Stopwatch();
            long events = readAll(new LiveHistory(client));
            figures.put("events", (double) events);
            figures.put("events_per_s", events / reading.seconds());
            Stopwatch auditing = new Stopwatch();
            var unused = audit.finish(new LiveHistory(client), List.of());
            figures.put("audited_events_per_s", events / auditing.seconds());
        }
        Stopwatch replaying = new Stopwatch();
        Replays.run(topology, trace, (line, decision) -> {});
        figures.put("replayed_per_s", trace.size() / replaying.seconds());
    }

    private static double medianMs(IntFunction<CompletableFuture<?>> call) {
        double[] millis = new double[CALLS];
        for (int number = 0; number < CALLS; number++) {
            Stopwatch watch = new Stopwatch();
            BlockingClient.await(call.apply(number));
            millis[number] = 1000 * watch.seconds();
        }
        Arrays.sort(millis);
        return millis[CALLS / 2];
    }

    private static long readAll(LiveHistory history) throws IOException {
        long events = 0;
        for (String cell : history.cells()) {
            long after = 0;
            for (List<Event> page = history.page(cell, 0); !page.isEmpty(); page = history.page(cell, after)) {
                after += page.size();
            }
            events += after;
        }
        return events;
    }
}
