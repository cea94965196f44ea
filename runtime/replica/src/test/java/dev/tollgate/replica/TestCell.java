package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.placement.Policy;
import dev.tollgate.ports.Ports;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import dev.tollgate.replica.raft.recovery.Hearing;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Segment;
import dev.tollgate.replica.store.Terms;
import dev.tollgate.transport.FoundingTicket;
import dev.tollgate.transport.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.IOUtils;

/** Real replicas in one process, on real sockets and disks. Replica 0 is the preferred leader. */
public final class TestCell implements AutoCloseable {
    public static final RaftTuning SMALL =
            new RaftTuning(40_000, 1, Duration.ofHours(1), 16_000).withHistorySegmentBytes(3000);
    static final RaftTuning PLAIN = new RaftTuning(32 << 20, 6, Duration.ofHours(1), 16 << 20);

    /** A round trip that leaves out the relays. */
    static final long DIRECT = -2;

    /** Long enough for a side that wrongly can to elect a leader, since a cut refuses connections at once. */
    private static final long CUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);

    private final Path root;
    private final List<Relay> leftBehind = new ArrayList<>();
    private final List<Decision> admitted = new CopyOnWriteArrayList<>();
    private final RaftTuning tuning;
    private final long delayMs;
    private ClusterConfig config;
    private int listed;
    private NodeConfig.Standbys standbys;
    private final Map<Integer, Path> folders = new HashMap<>();
    private final int[] ports;
    private final Relay[][] relays;
    private final Map<Integer, Replica> running = new ConcurrentHashMap<>();
    private final Set<Integer> founders = new HashSet<>();
    final Map<Integer, NodeConfig.Security> security = new HashMap<>();
    final Map<Integer, RaftTuning> ownTuning = new HashMap<>();
    final Map<Integer, Policy> ownPolicy = new HashMap<>();

    /** Any other that is found to have parted fails the test, so every test of a cell also looks for false alarms. */
    final Set<Integer> mayPart = new HashSet<>();

    /** What an agent tells each replica that starts. */
    Position witnessed;

    Hearing hearing = Hearing.ENOUGH;
    private NodeConfig.Archive archive;

    public TestCell(Path root, int size, RaftTuning tuning, long roundTripMs) throws IOException {
        this.root = root;
        this.tuning = tuning;
        delayMs = roundTripMs / 2;
        config = Samples.charter(size);
        listed = size;
        ports = new int[size];
        relays = new Relay[size][size];
        for (int replica = 0; replica < size; replica++) {
            move(replica);
            founders.add(replica);
        }
    }

    /** Leaves the later replicas out of the founding, and out of every configuration until {@link #listAll}. */
    public TestCell foundedWith(int size) {
        Cell whole = config.cells().get(0);
        config = ClusterConfig.found(
                config.topology(),
                List.of(new Cell(whole.name(), whole.sites(), whole.sites().subList(0, size))));
        listed = size;
        founders.removeIf(replica -> replica >= size);
        return this;
    }

    /** Makes all but the first {@code voters} standbys, which replace nobody until {@link #replaceAfter}. */
    TestCell withVoters(int voters) {
        foundedWith(voters).listAll();
        List<String> names = IntStream.range(voters, listed)
                .mapToObj(replica -> "r" + replica)
                .toList();
        standbys = new NodeConfig.Standbys(names, Map.of(), Integer.MAX_VALUE);
        return this;
    }

    void replaceAfter(int seconds) {
        standbys = new NodeConfig.Standbys(standbys.names(), standbys.regions(), seconds);
        running.forEach((replica, up) -> up.readdress(config(replica)));
    }

    /** Call it before any replica starts. Below level 5 the history is in RocksDB's tables. */
    public TestCell foundedAt(int featureLevel) {
        config = config.foundedAt(featureLevel);
        return this;
    }

    /** For the replicas that start from now on. */
    public TestCell archivingIn(Path folder) throws IOException {
        archive = new NodeConfig.Archive("file://" + Files.createDirectories(folder), null);
        return this;
    }

    public TestCell archivingIn(Path folder, int graceS) throws IOException {
        archive = new NodeConfig.Archive("file://" + Files.createDirectories(folder), null, graceS);
        return this;
    }

    TestCell withoutArchive() {
        archive = null;
        return this;
    }

    public TestCell archivingIn(NodeConfig.Archive store) {
        archive = store;
        return this;
    }

    /** Decides PREFIX0, PREFIX1..., which are completed, cancelled and rejected in turn. */
    public List<QueryRecord> settle(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> {
                    String id = prefix + number;
                    if (number % 3 < 2) {
                        ask(new Request.Submit(Samples.query(id), 10_000));
                    }
                    return ask(number % 3 == 0 ? new Request.Complete(id, null) : new Request.Cancel(id));
                })
                .map(answer -> ((Answer.Recorded) answer).record())
                .toList();
    }

    /** Asks once, and does not wait for the answer. */
    public void raiseFeatureLevel() {
        running.values().forEach(up -> up.request(new Request.RaiseFeatureLevel(FeatureLevel.LATEST), answer -> {}));
    }

    /** Whether its latest checkpoint has its whole history in segments. */
    public boolean hasMigrated(int replica) {
        try {
            Checkpoint latest = new Checkpoints(DataFolder.existing(folder(replica))).latest();
            return latest != null
                    && !latest.sharedFiles().isEmpty()
                    && latest.files().stream().noneMatch(file -> file.toString().endsWith(".sst"));
        } catch (IOException replaced) {
            return false;
        }
    }

    void listAll() {
        listed = ports.length;
    }

    /** Lists all five everywhere, and starts those that do not run. */
    public void grow() throws IOException {
        listAll();
        running.forEach((replica, up) -> up.readdress(config(replica)));
        start(IntStream.range(0, listed).filter(replica -> get(replica) == null).toArray());
    }

    /** Gives a replica a new address and folder, and returns its old process, which runs on. */
    Replica abandon(int replica) throws IOException {
        move(replica);
        folders.put(replica, root.resolve("r" + replica + "-new"));
        return running.remove(replica);
    }

    /** As {@link #abandon}, but the relays of the old process stay as they are, for whoever has their addresses. */
    Replica abandonBehindItsRelays(int replica) throws IOException {
        for (int other = 0; other < ports.length; other++) {
            leftBehind.addAll(List.of(relays[other][replica], relays[replica][other]));
            relays[replica][other] = new Relay(ports[other], delayMs);
            relays[other][replica] = null;
        }
        return abandon(replica);
    }

    /** Gives the replicas that start from now on another founding configuration. */
    void refound(UnaryOperator<ClusterConfig> edit) {
        config = edit.apply(config);
    }

    void awaitObstacle(int replica, String part) {
        awaitTrue(() -> String.valueOf(get(replica).obstacle()).contains(part));
    }

    static Answer ask(Replica replica, Request request) {
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        replica.request(request, answer::complete);
        return answer.orTimeout(30, TimeUnit.SECONDS).join();
    }

    /** Gives a replica a new address. */
    public void move(int replica) throws IOException {
        ports[replica] = Ports.free();
        for (Relay[] from : relays) {
            IOUtils.cleanup(null, from[replica]);
            from[replica] = new Relay(ports[replica], delayMs);
        }
    }

    public NodeConfig config(int replica) {
        List<NodeConfig.Peer> peers = IntStream.range(0, listed)
                .filter(other -> other != replica)
                .mapToObj(other -> new NodeConfig.Peer(
                        "r" + other,
                        NodeConfig.Role.REPLICA,
                        "s" + other,
                        "eu",
                        "127.0.0.1:1",
                        delayMs < 0 ? "127.0.0.1:" + ports[other] : relays[replica][other].address(),
                        null))
                .toList();
        return new NodeConfig(
                        "r" + replica,
                        NodeConfig.Role.REPLICA,
                        "s" + replica,
                        "eu",
                        folder(replica).toString(),
                        new NodeConfig.Listen("127.0.0.1:1", "127.0.0.1:1", "127.0.0.1:" + ports[replica]),
                        config,
                        peers,
                        security.get(replica))
                .withArchive(archive)
                .withStandbys(standbys);
    }

    public Path folder(int replica) {
        return folders.getOrDefault(replica, root.resolve("r" + replica));
    }

    Path openSegment(int replica) throws IOException {
        try (Stream<Path> files =
                Files.list(DataFolder.existing(folder(replica)).log())) {
            return files.filter(file -> file.toString().contains("log_inprogress"))
                    .findFirst()
                    .orElseThrow();
        }
    }

    TestCell startAll() throws IOException {
        start(IntStream.range(0, ports.length).toArray());
        return this;
    }

    public void start(int... replicas) throws IOException {
        for (int replica : replicas) {
            Replica.Network agents =
                    new HealthySites(echo -> Optional.ofNullable(get(replica)).ifPresent(up -> up.receive(echo)));
            handOutTicket(replica);
            Replica started = Replica.start(
                    config(replica),
                    ticket(replica),
                    ownPolicy.getOrDefault(replica, FirstCopy.POLICY),
                    agents,
                    ownTuning.getOrDefault(replica, tuning));
            if (witnessed != null) {
                started.witnessed("agent", witnessed, Terms.NO_STAMP);
            }
            started.witnessesHeard(hearing);
            running.put(replica, started);
        }
    }

    public Path ticket(int replica) {
        return FoundingTicket.of(root, "r" + replica);
    }

    /** A founder that has not been given its ticket gets it as it first starts. */
    public void handOutTicket(int replica) throws IOException {
        Files.createDirectories(root);
        if (founders.remove(replica)) {
            Files.write(ticket(replica), new byte[0]);
        }
    }

    /** Side by side, since Ratis takes seconds to close. */
    public void stop(int... replicas) {
        IntStream.of(replicas)
                .mapToObj(running::remove)
                .map(replica -> CompletableFuture.runAsync(replica::close, task -> new Thread(task).start()))
                .toList()
                .forEach(CompletableFuture::join);
    }

    void stopAll() {
        stop(running.keySet().stream().mapToInt(Integer::intValue).toArray());
    }

    void empty(int replica) throws IOException {
        FileUtils.deleteFully(folder(replica));
    }

    /** A snapshot of a volume keeps its seal, and no copy of files does. But an earlier release's is sealed as found. */
    public void passForSnapshot(int replica) throws IOException {
        for (String name : List.of("seal", "founding.json", "backup")) {
            Files.deleteIfExists(folder(replica).resolve(name));
        }
        Files.write(folder(replica).resolve("lock"), new byte[0]);
    }

    public Replica get(int replica) {
        return running.get(replica);
    }

    public void setCut(int replica, boolean cut) {
        for (int other = 0; other < ports.length; other++) {
            relays[replica][other].setCut(cut);
            relays[other][replica].setCut(cut);
        }
    }

    /** Parts that side from the rest, and heals every other cut. */
    public void cutOff(List<Integer> side) {
        for (int from = 0; from < ports.length; from++) {
            for (int to = 0; to < ports.length; to++) {
                relays[from][to].setCut(side.contains(from) != side.contains(to));
            }
        }
    }

    Relay proxy(int from, int to) {
        return relays[from][to];
    }

    /** Cuts off a minority of the voters, and submits on both sides. Only the majority may answer. */
    public Decision decideWithout(List<Integer> minority, String id) {
        cutOff(minority);
        long start = System.nanoTime();
        Map<Boolean, Decision> byMinority = new ConcurrentHashMap<>();
        awaitTrue(() -> {
            running.forEach((replica, up) -> up.request(new Request.Submit(Samples.query(id), 10_000), answer -> {
                if (answer instanceof Answer.Recorded recorded) {
                    byMinority.putIfAbsent(
                            minority.contains(replica), recorded.record().decision());
                }
            }));
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
            return byMinority.containsKey(false) && System.nanoTime() - start > CUT_NANOS;
        });
        assertThat(byMinority.get(true))
                .as("what %s decided while cut off", minority)
                .isNull();
        return byMinority.get(false);
    }

    /** Cuts only the connections that the replica itself opens. */
    void setMute(int replica, boolean mute) {
        Arrays.stream(relays[replica]).forEach(relay -> relay.setCut(mute));
    }

    Answer ask(int replica, Request request) {
        Replica up = get(replica);
        return up == null ? new Answer.Unavailable("stopped") : ask(up, request);
    }

    /** The replica that can commit, if there is one now. */
    Optional<Integer> findLeader() {
        return running.keySet().stream()
                .filter(replica -> ask(replica, new Request.Sync()) instanceof Answer.Synced)
                .findFirst();
    }

    public int leader() {
        return await(this::findLeader);
    }

    /** Retries as a client would. */
    Answer ask(Request request) {
        return await(() -> running.keySet().stream()
                .map(replica -> ask(replica, request))
                .filter(answer -> !(answer instanceof Answer.Unavailable))
                .findFirst());
    }

    /** Admits PREFIX0, PREFIX1... and returns the decisions. */
    public List<Decision> admit(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> ask(new Request.Submit(Samples.query(prefix + number), 10_000)))
                .map(answer -> ((Answer.Recorded) answer).record().decision())
                .peek(decision -> assertThat(decision).isInstanceOf(Decision.Admission.class))
                .peek(admitted::add)
                .toList();
    }

    /** All that {@link #admit} has returned. */
    public List<Decision> admitted() {
        return admitted;
    }

    /** Admits until that replica's log has lost that entry. */
    public void admitUntilPurged(int replica, long index) {
        awaitTrue(() -> {
            admit("fill" + admitted.size() + "-", 20);
            return firstIndex(replica) > index;
        });
    }

    private long firstIndex(int replica) {
        return segments(replica).stream().mapToLong(Segment::first).min().orElse(0);
    }

    List<Segment> segments(int replica) {
        try {
            return Segment.in(DataFolder.existing(folder(replica)).log());
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    public static void awaitCommitted(Replica replica, Position entry) {
        awaitTrue(() -> replica.committed().reaches(entry));
    }

    public void assertKeeps(List<Decision> decisions) {
        for (Decision decision : decisions) {
            assertThat(ask(new Request.Get(decision.id())))
                    .isInstanceOfSatisfying(
                            Answer.Recorded.class,
                            found -> assertThat(found.record().decision()).isEqualTo(decision));
        }
    }

    /** Waits until every running replica has caught up, and all but the standbys have the leader's history. */
    public void awaitAgreement() {
        long seq = ((Answer.Synced) ask(new Request.Sync())).seq();
        List<Replica> voters = standbys == null ? List.copyOf(running.values()) : await(this::findRunningVoters);
        for (Replica replica : running.values()) {
            awaitTrue(() -> replica.obstacle() == null
                    && (!voters.contains(replica) || history(replica).size() >= seq));
        }
        assertThat(voters.stream()
                        .map(TestCell::history)
                        .map(events -> events.subList(0, (int) seq))
                        .distinct())
                .hasSize(1);
    }

    /** The leader says who they are, so that a voter cannot excuse itself. Empty while nobody leads. */
    private Optional<List<Replica>> findRunningVoters() {
        return findLeader()
                .map(leader -> get(leader).replicas())
                .filter(views -> !views.isEmpty())
                .map(views -> running.keySet().stream()
                        .filter(replica -> views.stream()
                                .noneMatch(view -> view.standby() && view.name().equals("r" + replica)))
                        .map(this::get)
                        .toList());
    }

    static List<Event> history(Replica replica) {
        try {
            List<Event> all = new ArrayList<>();
            while (all.addAll(replica.events(all.size(), Integer.MAX_VALUE))) {}
            return all;
        } catch (IllegalStateException installing) {
            return List.of();
        }
    }

    /** Long enough for several elections. */
    void assertNobodyLeads() {
        for (int look = 0; look < 50; look++) {
            assertThat(findLeader()).isEmpty();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(120));
        }
    }

    public static void awaitTrue(BooleanSupplier condition) {
        await(() -> Optional.of(true).filter(met -> condition.getAsBoolean()));
    }

    static <T> T await(Supplier<Optional<T>> attempt) {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        for (Optional<T> result; System.nanoTime() < deadline; LockSupport.parkNanos(20_000_000)) {
            result = attempt.get();
            if (result.isPresent()) {
                return result.get();
            }
        }
        throw new AssertionError("It did not happen within a minute.");
    }

    @Override
    public void close() {
        stopAll();
        Arrays.stream(relays).forEach(from -> IOUtils.cleanup(null, from));
        leftBehind.forEach(relay -> IOUtils.cleanup(null, relay));
        assertThat(IntStream.range(0, ports.length)
                        .filter(replica -> Files.exists(folder(replica).resolve("parted"))))
                .as("the replicas whose ledgers were replaced")
                .isSubsetOf(mayPart);
    }
}
