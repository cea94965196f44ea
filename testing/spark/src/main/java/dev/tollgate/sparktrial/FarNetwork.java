package dev.tollgate.sparktrial;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Three sites far apart. Every packet between them goes through wan.c, so plain Spark and Spark's own messages pay for
 * the distance too. The namespaces have no names, so they end with their processes, and two trials can run at once.
 */
final class FarNetwork {
    static final int MBIT = 100;
    static final Map<String, Double> USD_PER_GB = Map.of("fra iad", 0.02, "fra sin", 0.08, "iad sin", 0.08);
    static final Map<String, Integer> RTT_MS = Map.of("fra iad", 90, "fra sin", 160, "iad sin", 220);

    private final Map<String, String> namespaces = new LinkedHashMap<>();
    private final Process wan;
    private boolean delayed;

    /** The links have no delay yet. */
    FarNetwork(Processes processes) throws Exception {
        Path program = processes.folder.resolve("wan");
        Processes.run("unshare", "--net", "true");
        Processes.run("gcc", "-O2", "-o", program, processes.home.resolve("testing/spark/src/main/c/wan.c"));
        Path own = Files.readSymbolicLink(Path.of("/proc/self/ns/net"));
        for (String site : Lake.SITES) {
            Process holder = processes.start(new ProcessBuilder("unshare", "--net", "cat"));
            Path namespace = Path.of("/proc/" + holder.pid() + "/ns/net");
            Processes.await(
                    "a namespace", () -> !Files.readSymbolicLink(namespace).equals(own));
            namespaces.put(site, namespace.toString());
        }
        List<String> command = new ArrayList<>(List.of(program.toString()));
        command.addAll(namespaces.values());
        wan = processes.start(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT));
        carried(); // It answers once its devices exist.
        for (String site : Lake.SITES) {
            ip(site, "link set lo up");
            ip(site, "address add " + SparkCluster.host(Namespaces.SUBNET, site) + "/24 dev wan");
            ip(site, "link set wan up mtu 9000 txqueuelen 10000");
        }
    }

    List<String> enter(String site) {
        return List.of("nsenter", "--net=" + namespaces.get(site));
    }

    void setDelayed(boolean on) throws IOException {
        delayed = on;
        carried();
    }

    /** The bytes between sites so far, with their headers. */
    long carried() throws IOException {
        StringBuilder line = new StringBuilder().append(MBIT);
        RTT_MS.keySet().stream().sorted().forEach(link -> line.append(' ').append(delayed ? RTT_MS.get(link) : 0));
        wan.outputWriter().append(line).append('\n').flush();
        String answer = wan.inputReader().readLine();
        if (answer == null) {
            throw new IOException("The emulated WAN has ended. It needs root and /dev/net/tun.");
        }
        return Long.parseLong(answer.split(" ")[0]);
    }

    private void ip(String site, String words) {
        Processes.run(Stream.concat(enter(site).stream(), Stream.of(("ip " + words).split(" ")))
                .toArray());
    }
}
