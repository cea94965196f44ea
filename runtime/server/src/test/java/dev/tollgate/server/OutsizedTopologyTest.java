package dev.tollgate.server;

import dev.tollgate.admission.Answer;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Resource;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class OutsizedTopologyTest {
    @Test
    void aConfigurationThatAnOldReleaseLetOutgrowAFrameStillReachesTheAgents(@TempDir Path folder) throws Exception {
        ClusterConfig first = Nodes.TWO_CELLS;
        List<String> resources = new ArrayList<>(first.resources());
        IntStream.range(0, 70_000).forEach(tenant -> resources.add(Resource.coreQuotaName("t".repeat(990) + tenant)));
        ClusterConfig outsized =
                new ClusterConfig(2, first.topology(), first.cells(), resources, first.featureLevel(), null, null);
        ScriptedReplica leader = new ScriptedReplica("eu");
        leader.answers = request -> new Answer.Synced(1, outsized, List.of());
        try (Nodes nodes = new Nodes(folder).replica("eu", "fra", "eu").agent("agent", "fra")) {
            nodes.start(leader, "eu", "agent");

            Calls agent = new Calls(nodes.url("agent"));
            Nodes.await(() -> agent.get("/v1/events?cell=eu&timeout_s=15").status() == 200);
        }
    }
}
