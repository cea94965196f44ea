package dev.tollgate.sparktrial;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A network namespace for each site, joined by links that the kernel limits. Plain Spark cannot use the emulated WAN. */
final class Namespaces {
    static final String SUBNET = "198.18.0.";

    private final String prefix = "tollgate-" + ProcessHandle.current().pid() + "-";

    Namespaces(Processes processes, double gbps) {
        for (String site : Lake.SITES) {
            Processes.run("ip", "netns", "add", prefix + site);
            processes.atEnd(() -> Processes.run("ip", "netns", "delete", prefix + site));
            ip(site, "link set lo up");
            ip(site, "address add " + SparkCluster.host(SUBNET, site) + "/32 dev lo");
        }
        for (String link : Estate.USD_PER_GB.keySet()) {
            String a = link.substring(0, 3);
            String b = link.substring(4);
            ip(a, "link add " + b + " type veth peer name " + a + " netns " + prefix + b);
            connect(a, b, gbps);
            connect(b, a, gbps);
        }
    }

    List<String> enter(String site) {
        return List.of("ip", "netns", "exec", prefix + site);
    }

    /** The bytes sent on each link so far. */
    Map<String, Long> carried() throws IOException {
        Map<String, Long> bytes = new TreeMap<>();
        for (String site : Lake.SITES) {
            Process list = new ProcessBuilder("ip", "-n", prefix + site, "-s", "-j", "link").start();
            for (JsonNode device : Processes.JSON.readTree(list.getInputStream())) {
                if (Lake.SITES.contains(device.get("ifname").asText())) {
                    bytes.put(
                            site + ">" + device.get("ifname").asText(),
                            device.at("/stats64/tx/bytes").asLong());
                }
            }
        }
        return bytes;
    }

    /** A device has the name of the site at its other end. */
    private void connect(String from, String to, double gbps) {
        ip(from, "link set " + to + " up");
        ip(
                from,
                "route add " + SparkCluster.host(SUBNET, to) + " dev " + to + " src "
                        + SparkCluster.host(SUBNET, from));
        String limit =
                "qdisc add dev " + to + " root tbf rate " + (long) (gbps * 1e6) + "kbit burst 64kb latency 100ms";
        Processes.run((Object[]) ("tc -n " + prefix + from + " " + limit).split(" "));
    }

    private void ip(String site, String words) {
        Processes.run((Object[]) ("ip -n " + prefix + site + " " + words).split(" "));
    }
}
