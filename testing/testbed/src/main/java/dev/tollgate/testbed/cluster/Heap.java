package dev.tollgate.testbed.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The JVM options that shape a node's heap on this machine. */
final class Heap {
    private static final Path HUGE_PAGES = Path.of("/sys/kernel/mm/transparent_hugepage/enabled");
    private static final long MOST_YOUNG_MB = 4096;

    /** With less, G1 does as well by itself. */
    private static final long LEAST_YOUNG_MB = 256;

    private static final double SHARE_FOR_ALL_YOUNG = 0.1;

    private static final long MOST_AGENT_YOUNG_MB = 384;
    private static final long LEAST_AGENT_YOUNG_MB = 96;

    private Heap() {}

    /** Elsewhere the JVM would get them anyway, warn, or not know the option. */
    static List<String> hugePages() {
        try {
            return Files.readString(HUGE_PAGES).contains("[madvise]")
                    ? List.of("-XX:+UseTransparentHugePages")
                    : List.of();
        } catch (IOException notLinux) {
            return List.of();
        }
    }

    static long machineMb() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    }

    /**
     * A busy replica's pauses go into copying live leases, so G1 cannot meet its goal for them. It then keeps the young
     * generation small and grows the heap, which makes more pauses and longer ones. In a large young generation, most
     * short leases end before they are copied.
     *
     * @param replicas on this machine
     * @param given the user's options, whose sizes must not clash with these
     */
    static List<String> ofReplica(long machineMb, long replicas, List<String> given) {
        long youngMb = Math.min(MOST_YOUNG_MB, (long) (SHARE_FOR_ALL_YOUNG * machineMb / replicas));
        return youngMb < LEAST_YOUNG_MB || sizedByUser(given)
                ? List.of("-Xms256m")
                : List.of("-Xms" + youngMb * 3 / 2 + "m", "-Xmn" + youngMb + "m");
    }

    /**
     * The serial collector keeps its young generation small, and a busy agent then spends as long on copying its open
     * requests as on serving them. The parallel one grows it, but only under load.
     */
    static List<String> ofAgent(long machineMb, long agents, List<String> given) {
        long youngMb = Math.min(MOST_AGENT_YOUNG_MB, (long) (SHARE_FOR_ALL_YOUNG * machineMb / Math.max(1, agents)));
        return youngMb < LEAST_AGENT_YOUNG_MB || sizedByUser(given) || given.contains("-XX:+UseSerialGC")
                ? List.of("-XX:+UseSerialGC")
                : List.of("-XX:+UseParallelGC", "-XX:MaxNewSize=" + youngMb + "m");
    }

    private static boolean sizedByUser(List<String> given) {
        return given.stream().anyMatch(option -> option.matches("-Xm.*|-XX:.*(HeapSize|NewSize|RAM).*"));
    }
}
