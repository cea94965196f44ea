package dev.tollgate.server.routing;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.tollgate.transport.NodeConfig;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The feature level that each node can run, and the cluster ID that it has. A node tells both when it asks who leads. */
final class UpgradeReports {
    /** A node that has fallen silent may come back on an older release. */
    private static final long VALID_MS = 2 * CellRoute.KEEP_IN_TOUCH_MS;

    private record Report(int level, @Nullable String clusterId, long atMs) {}

    private final Map<String, Report> reports = new ConcurrentHashMap<>();

    void heard(String node, int level, @Nullable String clusterId, long nowMs) {
        reports.put(node, new Report(level, clusterId, nowMs));
    }

    List<NodeConfig.Peer> below(int level, List<NodeConfig.Peer> peers, long sinceMs, long nowMs) {
        return peers.stream()
                .filter(peer -> {
                    Report report = reports.get(peer.name());
                    return report == null || report.level < level || report.atMs < Math.max(sinceMs, nowMs - VALID_MS);
                })
                .toList();
    }

    /** The one that most of them have, since a machine may have brought a twin's along. Null if none has one. */
    @Nullable
    String clusterIdOf(List<NodeConfig.Peer> peers) {
        Map<String, Long> holders = peers.stream()
                .map(peer -> reports.get(peer.name()))
                .filter(Objects::nonNull)
                .map(Report::clusterId)
                .filter(Objects::nonNull)
                .collect(groupingBy(id -> id, TreeMap::new, counting()));
        return holders.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(null);
    }
}
