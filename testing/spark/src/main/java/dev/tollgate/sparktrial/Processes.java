package dev.tollgate.sparktrial;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.spark.launcher.JavaModuleOptions;

/** Starts programs, each with a log in the trial's folder, and ends them all with the trial. */
final class Processes {
    static final ObjectMapper JSON = new ObjectMapper();

    /** Spark generates new code for each statement, so a trial that times nothing gains little from the second compiler. */
    private static final String QUICK_START = "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=400m";

    static final Map<String, String> UNTIMED =
            Map.of("spark.driver.extraJavaOptions", QUICK_START, "spark.executor.extraJavaOptions", QUICK_START);

    final Path home;
    final Path folder;
    private final List<Runnable> endings = new CopyOnWriteArrayList<>();

    Processes(Path home, Path folder) {
        this.home = home;
        this.folder = folder;
        Runtime.getRuntime().addShutdownHook(new Thread(this::endAll));
    }

    Path target() {
        return home.resolve("testing/spark/target");
    }

    /** {@code prefix} puts it in a network namespace, or is empty. */
    ProcessBuilder java(String name, List<String> prefix, String host, List<?> arguments) {
        List<Object> command = new ArrayList<>(prefix);
        command.add(Path.of(System.getProperty("java.home"), "bin", "java"));
        command.addAll(List.of(JavaModuleOptions.defaultModuleOptionArray()));
        command.addAll(List.of("-Xmx1500m", "-XX:+UseSerialGC", "-Djava.io.tmpdir=" + folder));
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(
                        command.stream().map(String::valueOf).toList())
                .directory(folder.toFile())
                .redirectError(folder.resolve(name + ".log").toFile());
        builder.environment()
                .putAll(Map.of(
                        "CLASSPATH",
                        System.getProperty("java.class.path") + ":" + extension(),
                        "SPARK_HOME",
                        target().resolve("spark").toString(),
                        "SPARK_SCALA_VERSION",
                        "2.13",
                        "SPARK_LOCAL_IP",
                        host,
                        "SPARK_LOCAL_HOSTNAME",
                        host));
        return builder;
    }

    Path extension() {
        return home.resolve("integrations/spark/target/tollgate-spark.jar");
    }

    Process start(ProcessBuilder builder) throws IOException {
        Process process = builder.start();
        atEnd(() -> kill(process));
        return process;
    }

    /** SIGKILL, with its descendants. */
    static void kill(Process process) {
        List<ProcessHandle> descendants = process.descendants().toList();
        process.destroyForcibly();
        descendants.forEach(ProcessHandle::destroyForcibly);
    }

    /** Runs a command to its end, and fails with its output if it fails. */
    static void run(Object... command) {
        try {
            Process process = new ProcessBuilder(
                            Stream.of(command).map(String::valueOf).toList())
                    .redirectErrorStream(true)
                    .start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new IllegalStateException(List.of(command) + " failed: " + output);
            }
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    static void await(String what, Callable<Boolean> condition) throws Exception {
        await(what, 2, condition);
    }

    /** For processes that are starting, which on a busy machine can take minutes. */
    static void awaitStart(String what, Callable<Boolean> condition) throws Exception {
        await(what, 10, condition);
    }

    private static void await(String what, int minutes, Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(minutes);
        while (!condition.call()) {
            if (System.nanoTime() > deadline) {
                throw new IllegalStateException("Waited " + minutes + " minutes for " + what);
            }
            Thread.sleep(20);
        }
    }

    void atEnd(Runnable ending) {
        endings.add(0, ending);
    }

    synchronized void endAll() {
        while (!endings.isEmpty()) {
            endings.remove(0).run();
        }
    }
}
