package dev.tollgate.deploy;

import dev.tollgate.deploy.layout.Member;
import dev.tollgate.formats.Json;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** {@code DIR/cluster.json}: the processes of a local cluster, for outside tools as well. */
public record ClusterFile(List<Node> nodes) {
    public static final String NAME = "cluster.json";

    /** The file beside it that each writer locks. */
    public static final String LOCK = "lock";

    /**
     * One process. The emulated WAN has the role {@code wan}, and an empty site and cell.
     *
     * @param pid of its latest start
     */
    public record Node(String name, String role, String site, String cell, long pid, String url, String dataDir) {
        /** Until it starts. It is above every real pid, since {@code kill} takes 0 and below to mean whole groups. */
        public static final long NO_PID = Integer.MAX_VALUE;

        public static final String REPLICA = "replica";
        public static final String STANDBY = "standby";
        public static final String REPLACED = "replaced";

        public static Node notStarted(Member member, String url, String dataDir) {
            return new Node(member.name(), member.roleName(), member.site(), member.cell(), NO_PID, url, dataDir);
        }

        public Node withPid(long started) {
            return new Node(name, role, site, cell, started, url, dataDir);
        }

        public boolean works() {
            return role.equals("worker");
        }

        /** Whether its URL serves the HTTP interface. */
        public boolean serves() {
            return keepsLog() || role.equals("agent");
        }

        /** Whether it is one of a cell's replicas, with a vote or without. */
        public boolean keepsLog() {
            return role.equals(REPLICA) || role.equals(STANDBY) || role.equals(REPLACED);
        }

        public Node withRole(String now) {
            return new Node(name, now, site, cell, pid, url, dataDir);
        }
    }

    public static ClusterFile read(Path dir) throws IOException {
        Path file = dir.resolve(NAME);
        if (!Files.exists(file)) {
            throw noCluster(dir);
        }
        return Json.parseReply(Files.readAllBytes(file), ClusterFile.class);
    }

    public static InvalidInputException noCluster(Path dir) {
        return new InvalidInputException(
                "", dir + " holds no cluster. Start one with: tollgate up --topology FILE --dir " + dir);
    }

    /** The replicas and agents. */
    public List<Node> serving() {
        return nodes.stream().filter(Node::serves).toList();
    }

    public List<Node> workers() {
        return nodes.stream().filter(Node::works).toList();
    }

    public List<Node> at(String site) {
        return nodes.stream().filter(node -> node.site().equals(site)).toList();
    }

    public Node node(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(
                        "",
                        "there is no node '" + name + "'. Use one of: "
                                + nodes.stream().map(Node::name).collect(Collectors.joining(", "))));
    }

    public ClusterFile with(Node started) {
        return new ClusterFile(nodes.stream()
                .map(node -> node.name().equals(started.name()) ? started : node)
                .toList());
    }
}
