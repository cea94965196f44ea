package dev.tollgate.deploy;

import dev.tollgate.deploy.layout.ArchiveChoice;
import dev.tollgate.deploy.layout.Exposure;
import dev.tollgate.deploy.layout.Founding;
import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Json;
import dev.tollgate.formats.Revocations;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TopologyView;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.ConfigFile;
import dev.tollgate.transport.FoundingTicket;
import dev.tollgate.transport.NodeCertificates;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tokens;
import dev.tollgate.transport.Tokens.Grant;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operator's folder: the cluster's secrets, and under {@code hosts/} all that each machine needs. */
public final class Kit {
    private static final int DEFAULT_PORT = 7400;
    private static final String DRIVER = "driver";
    private static final String DIGESTS_FILE = "digests.json";
    private static final Pattern NODE_FILE =
            Pattern.compile("(" + NodeCertificates.NODE_NAME + ")\\.(json|pem|key|found)");
    private static final String DEFAULT_DATA_DIR = "/var/lib/tollgate";

    /** What is asked for. Null keeps what the folder has, or takes the default in a new one. */
    public record Order(
            Topology topology,
            Hosts hosts,
            Founding founding,
            @Nullable Integer workers,
            @Nullable Integer port,
            @Nullable String dataDir,
            @Nullable Exposure exposure) {
        public Order {
            if (exposure != null
                    && !hosts.sites().values().stream().flatMap(List::stream).allMatch(Address::isLoopback)) {
                exposure.requireTenants();
            }
        }
    }

    /**
     * What the operator has to carry out.
     *
     * @param toRestart those that stay where they are, and refuse their new files while they run
     * @param stillToMove standbys at sites that are gone, which a later run moves
     * @param changedHosts those whose folder must be copied again
     * @param founders the replicas of new cells, whose founding tickets must be moved to their hosts
     * @param dataDir the folder that a replica's host needs, or null if systemd makes it
     */
    public record Changes(
            List<Seat> toStart,
            List<Seat> toStop,
            List<Seat> toRestart,
            List<Seat> stillToMove,
            Set<String> changedHosts,
            List<Seat> founders,
            @Nullable String dataDir) {}

    /** The way to the cluster that runs on the kit's files. */
    public interface RunningCluster {
        RunningCluster UNREACHABLE = agents -> Optional.empty();

        /** Empty if none of them answers. */
        Optional<TopologyView> topology(List<URI> agents) throws IOException;
    }

    private final Path root;

    private Kit(Path root) {
        this.root = root;
    }

    /** Makes the folder, or brings it up to date. A file that is already right is not touched. */
    public static Changes write(Path root, Order order) throws IOException, GeneralSecurityException {
        return write(root, order, null, changes -> {});
    }

    /**
     * Also seats the cell that {@code cell add} gave this answer for, and drops the replicas of fenced cells. A run counts
     * only once {@code announce} has returned, so the one after an interrupted run has its steps too.
     */
    public static Changes write(Path root, Order order, @Nullable TopologyView joining, Consumer<Changes> announce)
            throws IOException, GeneralSecurityException {
        return write(root, order, joining, RunningCluster.UNREACHABLE, null, announce);
    }

    /**
     * The whole form.
     *
     * @param cluster is asked for its fences only if a replica would be left with no host
     * @param store the archive of every replica. Null keeps the one that they have.
     */
    public static Changes write(
            Path root,
            Order order,
            @Nullable TopologyView joining,
            RunningCluster cluster,
            @Nullable ArchiveChoice store,
            Consumer<Changes> announce)
            throws IOException, GeneralSecurityException {
        NodeConfig.Archive archiveBefore = ArchiveChoice.settingIn(root);
        NodeConfig.Archive archive = store == null ? archiveBefore : store.setting();
        Path state = root.resolve("deployment.json");
        Deployment before = Files.exists(state) ? Documents.read(state, Deployment.class) : null;
        if (before == null && joining != null) {
            throw new InvalidInputException(
                    "--out", root + " is no kit. --join needs the one that the cluster was made with.");
        }
        Deployment deployment = before == null
                ? found(root, order)
                : amend(joining == null ? withFences(before, order, cluster) : before.joining(joining), order);
        Kit kit = new Kit(root);
        HostDigests announced = kit.announced(before == null);
        List<Seat> old = before == null ? List.of() : before.seats();
        if (before != null) {
            kit.revokeVanished(before, deployment);
        }
        kit.removeAllBut(deployment);
        kit.writeAll(deployment, archive, before == null);
        kit.handOutCredentials(deployment, store);
        List<Seat> toStop = without(old, deployment.seats());
        List<Seat> toStart = without(deployment.seats(), old);
        List<Seat> founders = toStart.stream()
                .filter(seat -> seat.member().replica()
                        && !seat.member().standby()
                        && old.stream().noneMatch(one -> one.member().sharesLogWith(seat.member())))
                .toList();
        kit.issueTickets(old, founders);
        List<Seat> toRestart = new ArrayList<>();
        for (Seat kept : without(deployment.seats(), toStart)) {
            if (before != null
                    && ConfigFile.needsRestart(
                            ArchiveChoice.giveTo(before.config(kept), archiveBefore),
                            ArchiveChoice.giveTo(deployment.config(kept), archive))) {
                toRestart.add(kept);
            }
        }
        HostDigests digests = HostDigests.of(root.resolve("hosts"));
        String ownFolder = deployment.dataDir().equals(DEFAULT_DATA_DIR) ? null : deployment.dataDir();
        Changes changes = new Changes(
                toStart,
                toStop,
                toRestart,
                deployment.standbysToMove(),
                digests.changedSince(announced),
                founders,
                ownFolder);
        announce.accept(changes);
        if (archive != null) {
            kit.putJson(root.resolve(ArchiveChoice.FILE), archive);
        }
        kit.putJson(state, deployment);
        kit.putJson(root.resolve(DIGESTS_FILE), digests);
        return changes;
    }

    /** A new kit gets the file before any other, which tells a first run that was interrupted from a foreign folder. */
    private HostDigests announced(boolean founding) throws IOException {
        Path file = root.resolve(DIGESTS_FILE);
        if (founding) {
            putJson(file, HostDigests.NONE);
        }
        return Files.exists(file) ? Documents.read(file, HostDigests.class) : HostDigests.NONE;
    }

    public static Path ticket(Path root, Seat replica) {
        return FoundingTicket.of(new Kit(root).folderOf(replica), replica.name());
    }

    /** An earlier run's steps have been taken, so any ticket that it left behind could only found a cell again. */
    private void issueTickets(List<Seat> old, List<Seat> founders) throws IOException {
        for (Seat seat : old) {
            Files.deleteIfExists(ticket(root, seat));
        }
        for (Seat seat : founders) {
            put(ticket(root, seat), "");
        }
    }

    /** The certificate by which {@code load} gives orders to the workers, or null if the folder is no kit. */
    public static NodeConfig.@Nullable Security driverSecurity(Path root) {
        Function<String, String> file = name -> root.resolve(name).toString();
        return Files.exists(root.resolve(Deployment.AUTHORITY_FILE))
                ? new NodeConfig.Security(
                        file.apply(Deployment.AUTHORITY_FILE),
                        file.apply(DRIVER + ".pem"),
                        file.apply(DRIVER + ".key"),
                        file.apply(Deployment.TOKENS_FILE))
                : null;
    }

    private static Deployment found(Path root, Order order) throws IOException {
        Path digests = root.resolve(DIGESTS_FILE);
        boolean begun = Files.exists(digests)
                && Documents.read(digests, HostDigests.class).equals(HostDigests.NONE);
        if (!begun && !Folders.list(root).stream().allMatch(Kit::isDraft)) {
            throw new InvalidInputException("--out", root + " holds other files. Give a new or empty folder.");
        }
        return Deployment.found(
                order.founding().charter(order.topology()),
                order.founding(),
                order.hosts(),
                Objects.requireNonNullElse(order.workers(), 0),
                order.exposure(),
                Objects.requireNonNullElse(order.port(), DEFAULT_PORT),
                Objects.requireNonNullElse(order.dataDir(), DEFAULT_DATA_DIR));
    }

    /** A cell that the kit lacks must be founded on the very answer to its {@code cell add}, so no later one is taken. */
    private static Deployment withFences(Deployment before, Order order, RunningCluster cluster) throws IOException {
        List<URI> agents = before.agentUrls(order.hosts());
        if (agents.isEmpty() || !before.strandsAReplica(order.topology(), order.founding(), order.hosts())) {
            return before;
        }
        return cluster.topology(agents)
                .filter(view -> view.cells().size() == before.latest().cells().size())
                .map(before::joining)
                .orElse(before);
    }

    private static Deployment amend(Deployment before, Order order) {
        order.founding().requireAgreement(before.founding());
        if ((order.port() != null && order.port() != before.port())
                || (order.dataDir() != null && !order.dataDir().equals(before.dataDir()))) {
            throw new InvalidInputException("", "--port and --data-dir are fixed once written. Leave them out.");
        }
        return before.with(
                order.topology(),
                order.founding(),
                order.hosts(),
                Objects.requireNonNullElse(order.workers(), before.workers()),
                order.exposure() == null ? before.exposure() : order.exposure());
    }

    private void handOutCredentials(Deployment deployment, @Nullable ArchiveChoice store) throws IOException {
        Path kept = root.resolve(ArchiveChoice.CREDENTIALS_FILE);
        if (store != null && store.credentials() != null) {
            put(kept, store.credentials());
        }
        for (Seat seat : deployment.seats()) {
            if (seat.member().replica() && Files.exists(kept)) {
                put(folderOf(seat).resolve(ArchiveChoice.CREDENTIALS_FILE), Files.readString(kept));
            }
        }
    }

    private void writeAll(Deployment deployment, NodeConfig.@Nullable Archive archive, boolean founding)
            throws IOException, GeneralSecurityException {
        if (founding) {
            writeSecrets();
        }
        Authority authority = Authority.read(root.resolve(Deployment.AUTHORITY_FILE), root.resolve("authority.key"));
        Tokens.read(root.resolve(Deployment.TOKENS_FILE)); // A broken file must not reach the hosts.
        for (Seat seat : deployment.seats()) {
            writeNode(
                    ArchiveChoice.giveTo(deployment.config(seat), archive),
                    folderOf(seat),
                    deployment.names(seat),
                    authority);
        }
        if (deployment.workers() > 0) {
            issue(DRIVER, root, List.of(DRIVER), authority);
        }
        for (String shared : List.of(Deployment.AUTHORITY_FILE, Deployment.TOKENS_FILE, Revocations.FILE)) {
            for (Path host :
                    Files.exists(root.resolve(shared)) ? Folders.list(root.resolve("hosts")) : List.<Path>of()) {
                put(host.resolve(shared), Files.readString(root.resolve(shared)));
            }
        }
        putJson(
                root.resolve("cluster.json"),
                new ClusterFile(deployment.seats().stream()
                        .map(seat -> ClusterFile.Node.notStarted(
                                seat.member(), "https://" + seat.http(), deployment.dataDir() + "/" + seat.name()))
                        .toList()));
    }

    private void writeSecrets() throws IOException, GeneralSecurityException {
        Authority.Identity authority = Authority.create().identity();
        put(root.resolve("authority.key"), authority.key());
        put(root.resolve(Deployment.AUTHORITY_FILE), authority.certificate());
        Path tokens = root.resolve(Deployment.TOKENS_FILE);
        Files.deleteIfExists(tokens);
        put(root.resolve("admin.token"), Tokens.add(tokens, "admin", Set.of(Grant.ADMIN), null));
        put(
                root.resolve("operator.token"),
                Tokens.add(tokens, "operator", Set.of(Grant.QUERIES, Grant.EVENTS), Tokens.EVERY_TENANT));
    }

    private void writeNode(NodeConfig config, Path folder, List<String> names, Authority authority)
            throws IOException, GeneralSecurityException {
        putJson(folder.resolve(config.name() + ".json"), config);
        issue(config.name(), folder, names, authority);
    }

    private void issue(String name, Path folder, List<String> names, Authority authority)
            throws IOException, GeneralSecurityException {
        Path certificate = folder.resolve(name + ".pem");
        Path key = folder.resolve(name + ".key");
        if (!Files.exists(key) || !Files.exists(certificate) || !authority.stillServes(certificate, names)) {
            if (!Files.exists(key)) {
                revoke(certificate);
            }
            // Otherwise an interruption could leave the new key beside the old certificate.
            Files.deleteIfExists(certificate);
            Authority.Identity identity = authority.issue(name, names);
            put(key, identity.key());
            put(certificate, identity.certificate());
        }
    }

    /** It goes by what is there, since an interrupted run may have written files for other seats. */
    private void removeAllBut(Deployment deployment) throws IOException, GeneralSecurityException {
        for (Path host : Folders.list(root.resolve("hosts"))) {
            List<String> kept = deployment.seats().stream()
                    .filter(seat -> folderOf(seat).equals(host))
                    .map(Seat::name)
                    .toList();
            for (Path file : Folders.list(host)) {
                Matcher node = NODE_FILE.matcher(String.valueOf(file.getFileName()));
                boolean gone = node.matches() && !kept.contains(node.group(1));
                if (gone && node.group(2).equals("pem")) {
                    revoke(file);
                }
                if (gone || isDraft(file)) {
                    Files.delete(file);
                }
            }
            if (kept.isEmpty()) {
                Folders.delete(host);
            }
        }
    }

    private void revoke(Path certificate) throws IOException, GeneralSecurityException {
        if (Files.exists(certificate)) {
            Path list = root.resolve(Revocations.FILE);
            putJson(list, Revocations.read(list).with(certificate, Authority.validFrom(Instant.now())));
        }
    }

    /** Where a certificate that must be revoked was deleted, only the name and the date are left to go by. */
    private void revokeVanished(Deployment before, Deployment after) throws IOException {
        for (Seat seat : before.seats()) {
            boolean stays = after.seats().stream()
                    .anyMatch(other ->
                            other.name().equals(seat.name()) && other.host().equals(seat.host()));
            if (hasVanished(seat.name(), folderOf(seat))
                    || (!stays && Files.notExists(folderOf(seat).resolve(seat.name() + ".pem")))) {
                revokeAllOf(seat.name());
                // That covers what an interrupted run has issued for the node's new host, so it is issued again.
                for (Seat successor : after.seats()) {
                    if (successor.name().equals(seat.name())) {
                        Files.deleteIfExists(folderOf(successor).resolve(seat.name() + ".pem"));
                    }
                }
            }
        }
        if ((before.workers() > 0 || after.workers() > 0) && hasVanished(DRIVER, root)) {
            revokeAllOf(DRIVER);
        }
    }

    private static boolean hasVanished(String name, Path folder) {
        return Stream.of(".key", ".pem").allMatch(kind -> Files.notExists(folder.resolve(name + kind)));
    }

    private void revokeAllOf(String name) throws IOException {
        Path list = root.resolve(Revocations.FILE);
        putJson(list, Revocations.read(list).withAllOf(name, Authority.validFrom(Instant.now())));
    }

    private static boolean isDraft(Path file) {
        return String.valueOf(file.getFileName()).matches("\\.\\d+\\.new");
    }

    private Path folderOf(Seat seat) {
        return root.resolve("hosts").resolve(seat.host());
    }

    private void putJson(Path file, Object value) throws IOException {
        put(file, Json.STRICT.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
    }

    /** A temporary file is made for its owner alone, so a secret is never readable by others, even for a moment. */
    private void put(Path file, String text) throws IOException {
        if (!Files.exists(file) || !Files.readString(file).equals(text)) {
            Path folder = Files.createDirectories(
                    file.toAbsolutePath().getParent(),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            Path draft = Files.writeString(Files.createTempFile(folder, ".", ".new"), text);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    private static List<Seat> without(List<Seat> seats, List<Seat> others) {
        return seats.stream()
                .filter(seat -> others.stream()
                        .noneMatch(other ->
                                other.name().equals(seat.name()) && other.http().equals(seat.http())))
                .toList();
    }
}
