package dev.tollgate.sparktrial;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Sends SQL to a {@link Driver} in a process of its own. */
final class Analyst implements AutoCloseable {
    /**
     * @param properties Spark's local properties, for this statement alone
     * @param dueS it is cancelled after this long, unless that is 0
     */
    record Request(String label, String sql, Map<String, String> properties, int dueS) {}

    /**
     * @param error empty if it succeeded
     * @param tasksAtOnce the most at each host
     * @param shuffledBytes what Spark's own shuffle sent between hosts
     */
    record Reply(
            String label,
            double seconds,
            List<String> rows,
            String error,
            Map<String, Integer> tasksAtOnce,
            long shuffledBytes) {}

    private final DriverProcess driver;

    Analyst(DriverProcess driver) {
        this.driver = driver;
    }

    /** Plain Spark in one process, whose results are the reference. */
    static Analyst reference(Processes processes) throws IOException {
        return new Analyst(new DriverProcess(
                processes, "reference", List.of(), "127.0.0.1", Map.of("spark.master", "local[2]"), Driver.class));
    }

    CompletableFuture<Reply> send(String label, String sql) {
        return send(new Request(label, sql, Map.of(), 0));
    }

    CompletableFuture<Reply> send(Request request) {
        return driver.send(request.label(), request, Reply.class);
    }

    List<String> rows(String sql) {
        Reply reply = send(UUID.randomUUID().toString(), sql).join();
        if (!reply.error().isEmpty()) {
            throw new IllegalStateException(sql + " failed: " + reply.error());
        }
        return reply.rows();
    }

    void awaitExecutors() throws Exception {
        Processes.awaitStart("the executors", () -> rows(Driver.EXECUTORS).size() == Lake.SITES.size());
    }

    /** Lets the application end by itself. */
    void finish() {
        driver.finish();
    }

    /** SIGKILL. */
    @Override
    public void close() {
        driver.close();
    }
}
