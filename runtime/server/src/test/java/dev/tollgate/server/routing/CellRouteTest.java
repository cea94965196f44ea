package dev.tollgate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Request;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.transport.Connection;
import dev.tollgate.transport.Shed;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CellRouteTest implements CellRoute.Replicas {
    private final List<String> asked = new ArrayList<>();

    @Test
    void gossipOfANewEpochMovesTheRouteAndAnOldLeadersDoesNot(@TempDir Path folder) {
        Topology topology = new Topology(List.of(new Site("ams", "eu", 1, 1)), List.of(), List.of());
        try (Sightings sightings = new Sightings(folder.resolve("seen"), ClusterConfig.found(topology))) {
            var memory = new LoadShedder.Memory(new RecentIds(1024), new RecentIds(1024), new Shed.Counts());
            CellRoute route = new CellRoute(0, "eu", "old", this, new BulkyMessages(1 << 20), sightings, memory);
            route.gossipedBy("old", 1_000_000);
            route.call(new Request.Sync(), null, CellRoute.Manner.AHEAD, Deadline.after(600_000), reply -> {});

            route.gossipedBy("new", 2_000_000);
            route.gossipedBy("old", 1_000_000);
            route.gossipedBy("stranger", 3_000_000);

            assertThat(asked).containsExactly("old", "new");
        }
    }

    @Override
    public List<String> names() {
        return List.of("old", "new");
    }

    @Override
    public Connection<Packet> connectionTo(String name) {
        return null;
    }

    @Override
    public Connection<Packet> bulkConnectionTo(String name) {
        return null;
    }

    @Override
    public Connection<Packet> crowdConnectionTo(String name) {
        return null;
    }

    @Override
    public Envelope.WhoLeads whoLeads(Envelope.Commit seen, boolean recalled) {
        return new Envelope.WhoLeads("agent", FeatureLevel.LATEST, seen, null, 0, recalled);
    }

    @Override
    public Packet address(String name, Envelope envelope) {
        return null;
    }

    @Override
    public boolean send(String name, Envelope envelope) {
        if (envelope instanceof Envelope.Ask) {
            asked.add(name);
        }
        return true;
    }
}
