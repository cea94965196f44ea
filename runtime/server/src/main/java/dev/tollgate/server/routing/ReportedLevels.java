package dev.tollgate.server.routing;

import dev.tollgate.transport.NodeConfig;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The feature level that each node has reported. Every node asks every replica who leads, and reports it then. */
final class ReportedLevels {
    /** A node that has fallen silent may come back on an older release. */
    private static final long VALID_MS = 2 * CellRoute.KEEP_IN_TOUCH_MS;

    private record Report(int level, long atMs) {}

    private final Map<String, Report> reports = new ConcurrentHashMap<>();

    void heard(String node, int level, long nowMs) {
        reports.put(node, new Report(level, nowMs));
    }

    List<NodeConfig.Peer> below(int level, List<NodeConfig.Peer> peers, long nowMs) {
        return peers.stream()
                .filter(peer -> {
                    Report report = reports.get(peer.name());
                    return report == null || report.level < level || nowMs - report.atMs > VALID_MS;
                })
                .toList();
    }
}
