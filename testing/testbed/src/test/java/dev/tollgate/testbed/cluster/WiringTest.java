package dev.tollgate.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.analysis.workload.Estates;
import dev.tollgate.model.Topology;
import dev.tollgate.testbed.wan.Gate;
import dev.tollgate.testbed.wan.Gate.Kind;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.NodeConfig.Peer;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WiringTest {
    private static final Topology TOPOLOGY = Estates.builtIn();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void allTrafficBetweenSitesCrossesTheRightGate(boolean manyHosts) {
        Wiring wiring = wiring(Options.of(TOPOLOGY).withReplicas(5), manyHosts);
        Map<String, Gate> gates =
                wiring.wan().gates().stream().collect(Collectors.toMap(Gate::listen, Function.identity()));
        Map<String, NodeConfig> nodes =
                wiring.nodes().stream().collect(Collectors.toMap(NodeConfig::name, Function.identity()));
        for (NodeConfig from : wiring.nodes()) {
            for (Peer peer : from.peers()) {
                NodeConfig.Listen to = nodes.get(peer.name()).listen();
                if (peer.site().equals(from.site())) {
                    assertThat(peer.mesh()).isEqualTo(to.mesh());
                    continue;
                }
                assertThat(gates.get(peer.mesh()))
                        .isEqualTo(new Gate(peer.mesh(), to.mesh(), from.site(), peer.site(), Kind.ROUTED));
                assertThat(peer.raft() != null)
                        .isEqualTo(from.cell() != null && from.cell().equals(peer.cell()));
                if (peer.raft() != null) {
                    assertThat(gates.get(peer.raft()))
                            .isEqualTo(new Gate(peer.raft(), to.raft(), from.site(), peer.site(), Kind.ROUTED));
                }
                if (peer.meshOverLink() != null) {
                    assertThat(gates.get(peer.meshOverLink()))
                            .isEqualTo(new Gate(peer.meshOverLink(), to.mesh(), from.site(), peer.site(), Kind.PINNED));
                }
            }
        }
        assertThat(gates.values().stream()
                        .filter(gate -> gate.kind() == Kind.PINNED)
                        .map(gate -> gate.from() + ">" + gate.to())
                        .distinct())
                .hasSize(2 * TOPOLOGY.links().size());
    }

    @Test
    void everyNodeCanAskEverySiteForSpare() {
        for (NodeConfig node : wiring(Options.of(TOPOLOGY).withAgents(2), true).nodes()) {
            assertThat(node.peers().stream().filter(peer -> peer.role() == NodeConfig.Role.AGENT))
                    .hasSize(node.role() == NodeConfig.Role.AGENT ? 23 : 24);
        }
    }

    @Test
    void gatesTakeNoPortsWhereLoopbackHasManyHosts() {
        assertThat(wiring(Options.of(TOPOLOGY), true).portCount()).isEqualTo(1 + 15 * 3 + 12 * 2);
    }

    private static Wiring wiring(Options options, boolean manyHosts) {
        return new Wiring(Plan.found(TOPOLOGY, options).at(20_000), new ClusterFolder(Path.of("unused")), manyHosts);
    }
}
