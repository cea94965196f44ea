package dev.tollgate.testbed.cluster;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How to start a JVM like this one, tuned to share the machine with the rest of a cluster. */
public final class Jvm {
    private static final String MAIN_CLASS = "dev.tollgate.cli.Tollgate";

    /** With fewer, the optimizing compilers of a whole cluster take more time than they ever give back. */
    private static final int CORES_FOR_FULL_SPEED = 8;

    private static final int CORES = Runtime.getRuntime().availableProcessors();

    /** The optimizing compiler is done in a fraction of the time, and a fresh cluster waits for little else. */
    private static final List<String> SHALLOW_INLINING =
            List.of("-XX:MaxInlineLevel=6", "-XX:InlineSmallCode=1000", "-XX:FreqInlineSize=150");

    private Jvm() {}

    public static String java() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    static boolean cramped() {
        return CORES < CORES_FOR_FULL_SPEED;
    }

    /** Whether the cores can take the rehearsals of that many nodes, which all start at once. */
    static boolean affordsRehearsals(long nodes) {
        return !cramped() && nodes <= CORES;
    }

    /** The options, the class path and the main class. */
    static List<String> arguments(String role) {
        return arguments(role, MAIN_CLASS);
    }

    public static List<String> arguments(String role, String mainClass) {
        List<String> arguments = new ArrayList<>(List.of("-XX:+ExitOnOutOfMemoryError", "-XX:-UsePerfData"));
        arguments.addAll(SHALLOW_INLINING);
        arguments.addAll(tuning(role));
        Stream.of("TOLLGATE_NODE_OPTIONS", "TOLLGATE_" + role.toUpperCase(Locale.ROOT) + "_OPTIONS")
                .map(variable -> System.getenv().getOrDefault(variable, "").strip())
                .filter(options -> !options.isEmpty())
                .forEach(options -> arguments.addAll(List.of(options.split("\\s+"))));
        arguments.addAll(List.of("-cp", classPath(), mainClass));
        return arguments;
    }

    private static List<String> tuning(String role) {
        if (role.equals("worker")) {
            return List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms24m", "-XX:ActiveProcessorCount=1");
        }
        if (cramped()) {
            return List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms48m");
        }
        return role.equals("replica")
                ? List.of(
                        "-XX:+UseG1GC",
                        "-XX:MaxGCPauseMillis=20",
                        "-Xms256m",
                        "-XX:ActiveProcessorCount=" + Math.min(CORES, 8))
                : List.of("-XX:+UseSerialGC", "-Xms96m", "-XX:ActiveProcessorCount=2");
    }

    private static String classPath() {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
