package dev.tollgate.testbed.cluster;

import static dev.tollgate.testbed.cluster.LocalCluster.WAN;

import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.deploy.layout.ArchiveChoice;
import dev.tollgate.deploy.layout.Member;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Cell;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Topology;
import dev.tollgate.ports.Ports;
import dev.tollgate.testbed.wan.WanControl;
import dev.tollgate.transport.NodeConfig;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Writes a cluster's files. They are written anew on every {@code up}, so a stopped cluster's folder can be moved. */
final class Setup {
    private static final int FIRST_PORT = 1024;
    private static final int LAST_PORT = 65_535;

    private final ClusterFolder folder;

    private Setup(ClusterFolder folder) {
        this.folder = folder;
    }

    static Plan write(ClusterFolder folder, Options options) throws IOException, InterruptedException {
        Setup setup = new Setup(folder);
        Plan founding = Files.exists(folder.planFile()) ? null : setup.found(options);
        Files.createDirectories(folder.root());
        return folder.locked(() -> founding != null && !Files.exists(folder.planFile())
                ? setup.writeFiles(setup.withFreePorts(founding, options))
                : setup.resume(options));
    }

    /** Running nodes keep their ports and read their new peers. */
    static void extend(ClusterFolder folder, UnaryOperator<Plan> change) throws IOException, InterruptedException {
        Plan before = readPlan(folder);
        Plan plan = change.apply(before);
        if (!plan.equals(before)) {
            folder.locked(() -> new Setup(folder).rewire(before, plan));
        }
    }

    static void useArchive(ClusterFolder folder, ArchiveChoice store) throws IOException, InterruptedException {
        folder.locked(() -> {
            if (store.credentials() != null) {
                // A temporary file is made for its owner alone.
                Path draft =
                        Files.writeString(Files.createTempFile(folder.configs(), ".", ".new"), store.credentials());
                Files.move(
                        draft,
                        folder.configs().resolve(ArchiveChoice.CREDENTIALS_FILE),
                        StandardCopyOption.ATOMIC_MOVE);
            }
            // A folder that is in use and has gone is not made again, since an empty one would hide a missing mount.
            if (store.folder().isPresent() && !store.setting().equals(ArchiveChoice.settingIn(folder.root()))) {
                Files.createDirectories(store.folder().get());
            }
            ClusterFolder.replace(folder.root().resolve(ArchiveChoice.FILE), store.setting());
            return new Setup(folder).writeFiles(readPlan(folder));
        });
    }

    static Plan readPlan(ClusterFolder folder) throws IOException {
        if (!Files.exists(folder.planFile())) {
            throw ClusterFile.noCluster(folder.root());
        }
        return Documents.read(folder.planFile(), Plan.class);
    }

    private Plan found(Options options) {
        Topology topology = options.topology();
        if (topology == null) {
            throw ClusterFile.noCluster(folder.root());
        }
        return Plan.found(topology, options);
    }

    private Plan resume(Options options) throws IOException, InterruptedException {
        Plan before = readPlan(folder);
        Plan plan = before.with(options);
        if (listed().stream().noneMatch(new Processes(folder, plan.id())::running)) {
            return writeFiles(withFreePorts(plan.pinning(Map.of()), options));
        }
        if (!plan.with(before.replicaSites()).equals(before)) {
            throw new InvalidInputException(
                    "",
                    "--wan, --agents, --workers, --scale and --base-port cannot change while nodes run. First run: tollgate down");
        }
        return plan.equals(before) ? plan : rewire(before, plan);
    }

    /**
     * A replica that moves to another site is stopped. The emulator runs on, since its absence cuts every site from every
     * other. Only where gates need ports of their own is it stopped, since new nodes then shift those ports.
     */
    private Plan rewire(Plan before, Plan plan) throws IOException, InterruptedException {
        List<Member> members = plan.members();
        Processes processes = new Processes(folder, plan.id());
        processes.kill(listed().stream()
                .filter(node -> (node.role().equals(WAN) && !Wiring.MANY_LOOPBACK_HOSTS)
                        || members.stream()
                                .anyMatch(one -> one.name().equals(node.name())
                                        && !one.site().equals(node.site())))
                .toList());
        Plan written = writeFiles(keepingPorts(before, plan));
        for (Node node : listed()) {
            if (node.role().equals(WAN) && processes.running(node)) {
                new WanControl(
                                HttpClient.newBuilder()
                                        .version(HttpClient.Version.HTTP_1_1)
                                        .build(),
                                node.url())
                        .rewire();
            }
        }
        return written;
    }

    /** New nodes get the next ports if they are free. Another program may have taken those right after the cluster's. */
    private Plan keepingPorts(Plan before, Plan after) {
        Map<String, Integer> ports = new LinkedHashMap<>(wiring(before).firstPorts());
        int next = Math.max(before.basePort() + wiring(after).portCount(), Collections.max(ports.values()) + 3);
        for (Member member : after.members()) {
            if (!ports.containsKey(member.name())) {
                next = Ports.following(next, Wiring.portsOf(member));
                ports.put(member.name(), next);
                next += Wiring.portsOf(member);
            }
        }
        return after.pinning(ports);
    }

    private Plan withFreePorts(Plan plan, Options options) {
        int count = wiring(plan.at(FIRST_PORT)).portCount();
        int base = plan.basePort();
        if (options.basePort() == null) {
            boolean usable = base != Plan.NO_PORT && Ports.reclaim(base, count);
            return usable ? plan : plan.at(Ports.freeRange(count));
        }
        if (base < FIRST_PORT || base > LAST_PORT + 1 - count) {
            throw new InvalidInputException(
                    "--base-port", "is " + base + ". Give " + FIRST_PORT + " to " + (LAST_PORT + 1 - count) + ".");
        }
        OptionalInt taken = Ports.firstTaken(base, count);
        if (taken.isPresent()) {
            throw new InvalidInputException(
                    "--base-port",
                    "the cluster needs ports " + base + " to " + (base + count - 1) + ", and " + taken.getAsInt()
                            + " is in use. Give another, or leave it out.");
        }
        return plan;
    }

    private Plan writeFiles(Plan plan) throws IOException {
        Wiring wiring = wiring(plan);
        List<Node> nodes = new ArrayList<>();
        List<Member> members = plan.members();
        List<String> founded = Files.exists(folder.planFile())
                ? readPlan(folder).latest().cells().stream().map(Cell::name).toList()
                : List.of();
        Files.createDirectories(folder.configs());
        NodeConfig.Archive archive = ArchiveChoice.settingIn(folder.root());
        for (int i = 0; i < members.size(); i++) {
            NodeConfig config = ArchiveChoice.giveTo(wiring.nodes().get(i), archive);
            Member member = members.get(i);
            if (member.replica() && !member.standby() && !founded.contains(member.cell())) {
                Files.write(folder.ticket(member.name()), new byte[0]);
            }
            ClusterFolder.replace(folder.config(member.name()), config);
            nodes.add(Node.notStarted(member, "http://" + config.listen().http(), dataDir(member.name())));
        }
        if (plan.wan()) {
            ClusterFolder.replace(folder.config(WAN), wiring.wan());
            String url = "http://" + wiring.wan().control();
            nodes.add(new Node(WAN, WAN, "", "", Node.NO_PID, url, dataDir(WAN)));
        }
        Map<String, Node> before = listed().stream().collect(Collectors.toMap(Node::name, node -> node));
        nodes.replaceAll(node -> {
            Node known = before.getOrDefault(node.name(), node);
            return node.withPid(known.pid()).withRole(known.role());
        });
        ClusterFolder.replace(folder.clusterFile(), new ClusterFile(nodes));
        ClusterFolder.replace(folder.planFile(), plan);
        return plan;
    }

    private String dataDir(String node) {
        return folder.data(node).toString();
    }

    private List<Node> listed() throws IOException {
        return Files.exists(folder.clusterFile())
                ? ClusterFile.read(folder.root()).nodes()
                : List.of();
    }

    private Wiring wiring(Plan plan) {
        return new Wiring(plan, folder, Wiring.MANY_LOOPBACK_HOSTS);
    }
}
