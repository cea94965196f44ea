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
    public static final String MAIN_CLASS = "dev.tollgate.cli.Tollgate";

    /** With fewer, the optimizing compilers of a whole cluster take more time than they ever give back. */
    private static final int CORES_FOR_FULL_SPEED = 8;

    /** A replica would start that many. Where all of them do not fit, they only take the cores from the cluster's work. */
    private static final int CORES_FOR_A_REPLICAS_COMPILERS = 4;

    private static final int CORES = Runtime.getRuntime().availableProcessors();

    /** The optimizing compiler is done in a fraction of the time, and a fresh cluster waits for little else. */
    private static final List<String> SHALLOW_INLINING =
            List.of("-XX:MaxInlineLevel=6", "-XX:InlineSmallCode=1000", "-XX:FreqInlineSize=150");

    /** Dozens of JVMs would each check the same trusted classes, which is a tenth of the work of starting. */
    private static final List<String> NO_VERIFIER =
            List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-BytecodeVerificationRemote");

    /** As in bin/tollgate. From Java 24 on, RocksDB and Netty draw warnings without them. */
    private static final List<String> NATIVE_CODE =
            List.of("--enable-native-access=ALL-UNNAMED", "-Dsun.misc.unsafe.memory.access=allow");

    private static final String NO_OPTIMIZER = "-XX:TieredStopAtLevel=1";

    private Jvm() {}

    public static String java() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    public static boolean cramped() {
        return CORES < CORES_FOR_FULL_SPEED;
    }

    /** Whether the cores can take the rehearsals of that many nodes, which all start at once. They serve only the optimizing compiler. */
    static boolean affordsRehearsals(String role, long nodes) {
        return !cramped() && nodes <= CORES && !given(role).contains(NO_OPTIMIZER);
    }

    /** The options, the class path and the main class, on a machine that runs so many nodes of that role. */
    static List<String> arguments(String role, long alike) {
        return arguments(role, alike, MAIN_CLASS);
    }

    public static List<String> arguments(String role, long alike, String mainClass) {
        List<String> given = given(role);
        List<String> arguments = new ArrayList<>(List.of("-XX:+ExitOnOutOfMemoryError", "-XX:-UsePerfData"));
        arguments.addAll(SHALLOW_INLINING);
        arguments.addAll(NO_VERIFIER);
        arguments.addAll(NATIVE_CODE);
        arguments.addAll(tuning(role, alike, given));
        arguments.addAll(given);
        arguments.addAll(List.of("-cp", classPath(), mainClass));
        return arguments;
    }

    private static List<String> given(String role) {
        return Stream.of("TOLLGATE_NODE_OPTIONS", "TOLLGATE_" + role.toUpperCase(Locale.ROOT) + "_OPTIONS")
                .map(variable -> System.getenv().getOrDefault(variable, "").strip())
                .filter(options -> !options.isEmpty())
                .flatMap(options -> Stream.of(options.split("\\s+")))
                .toList();
    }

    private static List<String> tuning(String role, long alike, List<String> given) {
        if (role.equals("worker")) {
            return List.of("-XX:+UseSerialGC", NO_OPTIMIZER, "-Xms24m", "-XX:ActiveProcessorCount=1");
        }
        if (cramped()) {
            return List.of("-XX:+UseSerialGC", NO_OPTIMIZER, "-Xms48m");
        }
        List<String> tuning = new ArrayList<>(Heap.hugePages());
        if (role.equals("replica")) {
            tuning.addAll(List.of(
                    "-XX:+UseG1GC",
                    "-XX:MaxGCPauseMillis=20",
                    "-XX:MaxTenuringThreshold=1",
                    "-XX:ActiveProcessorCount=" + Math.min(CORES, 8)));
            if (alike * CORES_FOR_A_REPLICAS_COMPILERS > CORES) {
                tuning.add("-XX:CICompilerCount=2");
            }
            tuning.addAll(Heap.ofReplica(Heap.machineMb(), alike, given));
        } else {
            tuning.addAll(
                    role.equals("agent") ? Heap.ofAgent(Heap.machineMb(), alike, given) : List.of("-XX:+UseSerialGC"));
            tuning.addAll(List.of("-Xms96m", "-XX:ActiveProcessorCount=2"));
        }
        return tuning;
    }

    private static String classPath() {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
