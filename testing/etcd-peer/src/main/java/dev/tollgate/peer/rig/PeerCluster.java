package dev.tollgate.peer.rig;

import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Topology;
import dev.tollgate.peer.decider.DeciderProcess;
import dev.tollgate.peer.decider.DeciderSettings;
import dev.tollgate.testbed.cluster.Jvm;
import dev.tollgate.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The whole peer in a folder that Tollgate's commands take for a cluster's. The agents and the WAN are Tollgate's. */
public final class PeerCluster implements AutoCloseable {
    private static final String DECIDER_ROLE = "replica";

    private final PeerTuning tuning;
    private final Layout layout;
    private final LocalCluster cluster;
    private final Children children;
    private final List<Node> deciders;

    public PeerCluster(Path dir, Topology topology, PeerTuning tuning) throws IOException, InterruptedException {
        this.tuning = tuning;
        layout = new Layout(dir, topology, tuning);
        cluster = layout.prepare();
        children = new Children(dir.resolve("logs"));
        deciders = cluster.nodes().nodes().stream()
                .filter(node -> node.role().equals(DECIDER_ROLE))
                .toList();
    }

    /** Returns once every node admits. */
    public void start() throws IOException, InterruptedException {
        List<EtcdCluster.Member> members = layout.members();
        for (Node decider : deciders) {
            writeSettings(decider, members.get(0));
        }
        layout.writeGates();
        for (Node node : cluster.nodes().serving()) {
            layout.useNearestDecider(node.name());
        }
        cluster.restart(cluster.nodes().nodes().stream()
                .filter(node -> !node.role().equals(DECIDER_ROLE))
                .map(Node::name)
                .toArray(String[]::new));
        int ops = DeciderSettings.transactionOps(
                tuning.batch, deciders.size(), layout.estate().resourceCount());
        EtcdCluster.start(members, ops, cluster.dir().resolve("data"), children);
        for (Node decider : deciders) {
            children.start(decider.name(), command(decider));
        }
        cluster.awaitReady(cluster.nodes().serving());
    }

    /** What each decider last logged about its transactions. */
    public List<String> totals() throws IOException {
        List<String> totals = new ArrayList<>();
        for (Node decider : deciders) {
            List<String> log = Files.readAllLines(children.log(decider.name()));
            totals.add(decider.site() + ": " + log.get(log.size() - 1).replaceFirst(".* - ", ""));
        }
        return totals;
    }

    private void writeSettings(Node decider, EtcdCluster.Member leader) throws IOException {
        Documents.write(
                settingsFile(decider),
                new DeciderSettings(
                        layout.reach(decider.site(), tuning.members.get(0), leader.clients()),
                        deciders.indexOf(decider),
                        deciders.size(),
                        tuning.batch,
                        tuning.depth,
                        Math.round(tuning.gapMs * 1000)));
    }

    private Path settingsFile(Node decider) {
        return layout.config(decider.name() + "-settings");
    }

    /** A decider gets the JVM options of a Tollgate replica. */
    private ProcessBuilder command(Node decider) {
        List<String> command =
                new ArrayList<>(List.of(Jvm.java(), "-Dtollgate.attached=true", "-Djava.io.tmpdir=" + cluster.dir()));
        command.addAll(Jvm.arguments(DECIDER_ROLE, deciders.size(), DeciderProcess.class.getName()));
        command.add(layout.config(decider.name()).toString());
        command.add(settingsFile(decider).toString());
        return new ProcessBuilder(command);
    }

    @Override
    public void close() throws IOException {
        try (cluster) {
            children.close();
        }
    }
}
