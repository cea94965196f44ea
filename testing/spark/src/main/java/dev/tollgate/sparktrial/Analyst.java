package dev.tollgate.sparktrial;

import java.io.EOFException;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Sends SQL to a {@link Driver} in a process of its own. */
final class Analyst implements AutoCloseable {
    record Request(String label, String sql) {}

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

    private final Process process;
    private final PrintStream requests;
    private final Map<String, CompletableFuture<Reply>> open = new ConcurrentHashMap<>();

    Analyst(Processes processes, String name, List<String> prefix, String host, Map<String, String> settings)
            throws IOException {
        List<String> arguments = new ArrayList<>(List.of(
                "-Dspark.ui.enabled=false",
                "-Dspark.sql.shuffle.partitions=4",
                // Only the table of customers is small by these tables' scale.
                "-Dspark.sql.autoBroadcastJoinThreshold=64k"));
        settings.forEach((key, value) -> arguments.add("-D" + key + "=" + value));
        arguments.add(Driver.class.getName());
        process = processes.start(processes.java(name, prefix, host, arguments));
        requests = new PrintStream(process.getOutputStream(), true, StandardCharsets.UTF_8);
        Thread reader = new Thread(this::readReplies);
        reader.setDaemon(true);
        reader.start();
    }

    /** Plain Spark in one process, whose results are the reference. */
    static Analyst reference(Processes processes) throws IOException {
        return new Analyst(processes, "reference", List.of(), "127.0.0.1", Map.of("spark.master", "local[2]"));
    }

    CompletableFuture<Reply> send(String label, String sql) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        open.put(label, reply);
        requests.println(Processes.JSON.valueToTree(new Request(label, sql)));
        return reply.orTimeout(5, TimeUnit.MINUTES);
    }

    List<String> rows(String sql) {
        Reply reply = send(UUID.randomUUID().toString(), sql).join();
        if (!reply.error().isEmpty()) {
            throw new IllegalStateException(sql + " failed: " + reply.error());
        }
        return reply.rows();
    }

    void awaitExecutors() throws Exception {
        Processes.await("the executors", () -> rows(Driver.EXECUTORS).size() == Lake.SITES.size());
    }

    /** SIGKILL. */
    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private void readReplies() {
        try {
            for (String line;
                    (line = process.inputReader(StandardCharsets.UTF_8).readLine()) != null; ) {
                Reply reply = Processes.JSON.readValue(line, Reply.class);
                open.remove(reply.label()).complete(reply);
            }
            throw new EOFException("The driver has ended.");
        } catch (IOException fault) {
            open.values().forEach(reply -> reply.completeExceptionally(fault));
        }
    }
}
