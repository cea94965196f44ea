package dev.tollgate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Request;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Recipient;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.spare.sites.SpareMessage;
import dev.tollgate.transport.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackedClaimsTest {
    private static final ClusterConfig CONFIG =
            ClusterConfig.found(new Topology(List.of(new Site("fra", "eu", 1, 1)), List.of()));

    @Test
    void theKindsThatOlderNodesCannotReadWaitForLevelSix(@TempDir Path folder) {
        NodeConfig.Listen listen = new NodeConfig.Listen("127.0.0.1:1", "127.0.0.1:2", null);
        NodeConfig self = new NodeConfig(
                "fra-agent",
                NodeConfig.Role.AGENT,
                "fra",
                null,
                "data",
                listen,
                at(FeatureLevel.FIVE),
                List.of(),
                null);
        try (Sightings sightings = new Sightings(folder.resolve("seen"), CONFIG)) {
            Addressing addressing = new Addressing(self, sightings, cell -> 1);

            assertThat(packed(addressing)).containsExactly(true, false, false, false, false);

            addressing.learn(at(FeatureLevel.SIX));
            assertThat(packed(addressing)).containsOnly(true);
        }
    }

    private static List<Boolean> packed(Addressing addressing) {
        Packet asked = new Packet(Recipient.caller(null, "fra-agent"), "other", ask(new Request.Renew("q")));
        return Stream.of(
                        ask(new Request.Renew("q")),
                        ask(new Request.Get("q")),
                        ask(new Request.Cancel("q")),
                        new Envelope.Spare(new SpareMessage.Claims(1, List.of(), List.of(), List.of("q"))),
                        new Envelope.Spare(new SpareMessage.Offers("fra", 1, 1, List.of())))
                .map(envelope -> addressing.answer(asked, envelope).packed())
                .toList();
    }

    private static Envelope ask(Request request) {
        return new Envelope.Ask(0, 1, request, null, null, FeatureLevel.LATEST);
    }

    private static ClusterConfig at(int level) {
        return new ClusterConfig(1, CONFIG.topology(), CONFIG.cells(), CONFIG.resources(), level, null, null);
    }
}
