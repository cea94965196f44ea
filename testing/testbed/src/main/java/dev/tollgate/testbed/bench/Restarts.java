package dev.tollgate.testbed.bench;

import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.deploy.Folders;
import dev.tollgate.testbed.cluster.Jvm;
import dev.tollgate.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/** Times how soon a local cluster is whole again. */
final class Restarts {
    private Restarts() {}

    /** From killing every replica until every node reaches every leader. */
    static double allReplicasS(LocalCluster cluster) throws IOException, InterruptedException {
        cluster.kill(names(replicas(cluster)));
        Stopwatch watch = new Stopwatch();
        cluster.start(line -> {});
        return watch.seconds();
    }

    /** From starting a follower on an empty folder until it has caught up. */
    static double emptyReplicaS(LocalCluster cluster) throws IOException, InterruptedException {
        ClusterFile.Node follower = replicas(cluster).get(1);
        cluster.kill(follower.name());
        Folders.delete(Path.of(follower.dataDir()));
        Stopwatch watch = new Stopwatch();
        cluster.start(line -> {});
        return watch.seconds();
    }

    /** The first replica's heap after a full collection, by the JDK's jcmd. */
    static double liveHeapMb(LocalCluster cluster) throws IOException {
        String jcmd = Path.of(Jvm.java()).resolveSibling("jcmd").toString();
        Process histogram =
                new ProcessBuilder(jcmd, Long.toString(replicas(cluster).get(0).pid()), "GC.class_histogram").start();
        String text = new String(histogram.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        return Long.parseLong(text.substring(text.lastIndexOf(' ') + 1)) / 1e6;
    }

    static List<ClusterFile.Node> replicas(LocalCluster cluster) throws IOException {
        return cluster.nodes().nodes().stream()
                .filter(node -> node.role().equals("replica"))
                .toList();
    }

    static String[] names(List<ClusterFile.Node> nodes) {
        return nodes.stream().map(ClusterFile.Node::name).toArray(String[]::new);
    }
}
