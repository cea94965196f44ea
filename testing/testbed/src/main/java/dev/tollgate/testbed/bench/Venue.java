package dev.tollgate.testbed.bench;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.deploy.Target;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Cell;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Topology;
import dev.tollgate.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.util.List;

/**
 * A running cluster, and how to call it.
 *
 * @param localNodes its replicas and agents, or none if they are not on this machine
 */
public record Venue(List<Target> targets, ClientOptions client, List<ClusterFile.Node> localNodes) {
    record Layout(Topology topology, List<Cell> cells) {}

    static Venue of(LocalCluster cluster) throws IOException {
        List<Target> targets = Target.of(cluster.nodes());
        return new Venue(
                targets, ClientOptions.of(Target.urls(targets)), cluster.nodes().serving());
    }

    long eventsSoFar() {
        try (TollgateClient reader = TollgateClient.connect(client)) {
            CapacityView view = reader.blocking().capacity();
            if (view.cells().size() > 1 || view.resources().stream().anyMatch(resource -> resource.reserved() > 0)) {
                throw new InvalidInputException("--audit-only-new", "needs one cell, with nothing reserved.");
            }
            return view.cells().get(0).seq();
        }
    }

    Layout layout() {
        try (TollgateClient reader = TollgateClient.connect(client)) {
            return BlockingClient.await(reader.request("GET", "/v1/topology", null, Layout.class));
        }
    }
}
