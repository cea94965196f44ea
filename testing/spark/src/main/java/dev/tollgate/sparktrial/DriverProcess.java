package dev.tollgate.sparktrial;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/** A Spark driver in a process of its own. Requests and replies are lines of JSON, matched by their {@code label}. */
final class DriverProcess implements AutoCloseable {
    private final Process process;
    private final PrintStream requests;
    private final Map<String, CompletableFuture<JsonNode>> open = new ConcurrentHashMap<>();
    private volatile IOException ended;

    DriverProcess(
            Processes processes,
            String name,
            List<String> prefix,
            String host,
            Map<String, String> settings,
            Class<?> main)
            throws IOException {
        List<String> arguments = new ArrayList<>(List.of(
                "-Dspark.ui.enabled=false",
                "-Dspark.sql.shuffle.partitions=4",
                // Only the table of customers is small by these tables' scale.
                "-Dspark.sql.autoBroadcastJoinThreshold=64k"));
        settings.forEach((key, value) -> arguments.add("-D" + key + "=" + value));
        Stream.ofNullable(settings.get("spark.driver.extraJavaOptions"))
                .flatMap(options -> Stream.of(options.split(" ")))
                .forEach(arguments::add);
        arguments.add(main.getName());
        process = processes.start(processes.java(name, prefix, host, arguments));
        requests = new PrintStream(process.getOutputStream(), true, StandardCharsets.UTF_8);
        Thread reader = new Thread(this::readReplies);
        reader.setDaemon(true);
        reader.start();
    }

    /** The driver's side. It answers each request on a thread of its own, until its input ends. */
    static <T> void serve(Class<T> type, Function<T, ?> answer) throws IOException {
        PrintStream replies = new PrintStream(System.out, true, StandardCharsets.UTF_8);
        System.setOut(System.err);
        BufferedReader lines = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line; (line = lines.readLine()) != null; ) {
            T request = Processes.JSON.readValue(line, type);
            new Thread(() -> replies.println(Processes.JSON.valueToTree(answer.apply(request)))).start();
        }
        System.exit(0);
    }

    <T> CompletableFuture<T> send(String label, Object request, Class<T> type) {
        CompletableFuture<JsonNode> reply = new CompletableFuture<>();
        open.put(label, reply);
        requests.println(Processes.JSON.valueToTree(request));
        if (ended != null) {
            reply.completeExceptionally(ended);
        }
        return reply.orTimeout(5, TimeUnit.MINUTES).thenApply(json -> Processes.JSON.convertValue(json, type));
    }

    /** Lets the application end by itself. */
    void finish() {
        requests.close();
        process.onExit().orTimeout(2, TimeUnit.MINUTES).join();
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
                if (line.startsWith("{")) {
                    JsonNode reply = Processes.JSON.readTree(line);
                    open.remove(reply.get("label").asText()).complete(reply);
                } else {
                    System.err.println(
                            StringUtils.abbreviate(line, 200)); // The JVM and Log4j report their own faults there.
                }
            }
            throw new EOFException("The driver has ended.");
        } catch (IOException fault) {
            ended = fault;
            open.values().forEach(reply -> reply.completeExceptionally(fault));
        }
    }
}
