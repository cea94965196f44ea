package dev.tollgate.spark.relay;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Counts a scan's round trips in a row. The relay answers only once the scan can do nothing more, and then answers all. */
final class RoundTrips {
    /** A thread that has been woken looks asleep until it gets a core. */
    private static final int LOOKS = 10;

    private RoundTrips() {}

    static int count(FakeRelay relay, Future<?> scan) throws IOException, InterruptedException {
        int trips = 0;
        List<HttpExchange> asked = new ArrayList<>();
        for (int looks = 0; !scan.isDone(); ) {
            HttpExchange next = relay.held.poll(10, TimeUnit.MILLISECONDS);
            if (next != null) {
                asked.add(next);
            }
            looks = next == null && !asked.isEmpty() && onlyWaitsFor(asked.size()) ? looks + 1 : 0;
            if (looks == LOOKS) {
                trips++;
                for (HttpExchange exchange : asked) {
                    relay.answer(exchange);
                }
                asked.clear();
            }
        }
        return trips;
    }

    private static boolean onlyWaitsFor(int requests) {
        int sending = 0;
        for (Map.Entry<Thread, StackTraceElement[]> thread :
                Thread.getAllStackTraces().entrySet()) {
            if (!thread.getKey().getName().matches("tollgate-read.*|Executor task launch.*")) {
                continue;
            }
            if (Stream.of(thread.getValue())
                    .anyMatch(frame -> frame.getMethodName().equals("getResponseCode"))) {
                sending++;
            } else if (!List.of(Thread.State.WAITING, Thread.State.TIMED_WAITING)
                    .contains(thread.getKey().getState())) {
                return false;
            }
        }
        return sending == requests;
    }
}
