package dev.tollgate.testbed.faults;

import dev.tollgate.client.ClientClock;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.model.Cell;
import dev.tollgate.model.Problem;
import dev.tollgate.model.Query;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Adds an archive to a running cluster, and kills its store and the leaders while they upload. */
final class ArchiveOutages {
    /** So small that a cell is nearly always uploading one. */
    private static final Map<String, String> SMALL_SEGMENTS =
            Map.of("JAVA_TOOL_OPTIONS", "-Dtollgate.segmentBytes=8000");

    private static final int ROUNDS = 3;

    /** A segment's name begins with the number of its first event. */
    private static final Pattern SEGMENT = Pattern.compile("(\\d+)-\\d+-\\d+\\.events");

    private final Stage stage;
    private final ArchiveStore store;
    private final Cell cell;

    private ArchiveOutages(Stage stage, ArchiveStore store) {
        this.stage = stage;
        this.store = store;
        cell = stage.any(stage.estate.cells());
    }

    static void inAFolder(Stage stage) throws IOException, InterruptedException {
        new ArchiveOutages(stage, new ArchiveStore.Folder(stage.cluster.dir().resolve("archive"))).play();
    }

    static void inS3(Stage stage) throws IOException, InterruptedException {
        ArchiveStore store = new ArchiveStore.SeaweedFs(stage.cluster.dir().resolve("s3"));
        // The audit still reads it.
        stage.cluster.whenClosed(store::close);
        new ArchiveOutages(stage, store).play();
    }

    private void play() throws IOException, InterruptedException {
        Query old = smallQuery();
        stage.crowd.reserve(old).join().complete(null).join();
        long oldSeq = stage.capacity()
                .cells()
                .get(stage.estate.cellIndex(cell.name()))
                .seq();
        store.restart();
        stage.nodes().forEach(node -> stage.cluster.setEnvironment(node.name(), SMALL_SEGMENTS));
        stage.cluster.useArchive(store.choice());
        awaitCaughtUp();
        for (int round = 0; round < ROUNDS; round++) {
            stage.pass(3 + 4 * stage.random.nextDouble());
            List<Node> leader = List.of(stage.leader(cell));
            // One that is paused goes on with its upload after it has been deposed.
            stage.endure(round == 1 ? stage.saboteur.pause(leader) : stage.saboteur.kill(leader), 6);
        }
        awaitOnlyInTheArchive(oldSeq);
        loseTheStore(old);
        stage.endure(stage.saboteur.killAndDamage(stage.leader(cell), Disks.Damage.EMPTY), 3);
        awaitCaughtUp();
        askAgain();
    }

    /** A replica that still has a segment, if only in a checkpoint, rightly answers from it while the store is down. */
    private void awaitOnlyInTheArchive(long seq) throws IOException, InterruptedException {
        for (Node replica : stage.replicas(cell)) {
            stage.verdict.require(
                    Poll.until(Stage.EVENTUALLY, () -> !mayHaveEventsUpTo(replica, seq)),
                    "%s has left its first %,d events to the archive".formatted(replica.name(), seq));
        }
    }

    private static boolean mayHaveEventsUpTo(Node replica, long seq) throws IOException {
        try (Stream<Path> files = Files.walk(Path.of(replica.dataDir()))) {
            return files.map(file -> SEGMENT.matcher(String.valueOf(file.getFileName())))
                    .filter(Matcher::matches)
                    .anyMatch(name -> Long.parseLong(name.group(1)) <= seq);
        } catch (UncheckedIOException changedMeanwhile) {
            return true;
        }
    }

    private void loseTheStore(Query old) throws IOException, InterruptedException {
        store.kill();
        Saboteur.Fault outage = stage.saboteur.inForce("the archive's store is killed", store::restart);
        // A restart also empties their caches.
        stage.endure(stage.saboteur.kill(stage.replicas(cell)), 1);
        stage.verdict.require(
                Poll.until(
                        Stage.EVENTUALLY,
                        () -> problems().stream().anyMatch(one -> one.subject().equals(cell.name()))),
                "the problems say so: "
                        + problems().stream().map(Problem::message).toList());
        try (TollgateClient client = stage.crowd.newClient()) {
            String outcome = client.submit(old)
                    .handle((got, fault) -> fault == null ? "a decision" : fault.toString())
                    .join();
            stage.verdict.require(outcome.contains("archive"), "an archived ID gets " + outcome);
        }
        double seconds = stage.awaitFirst(one -> stage.homeOf(one).equals(cell), ClientClock.micros());
        stage.verdict.require(Double.isFinite(seconds), "new IDs are decided meanwhile");
        outage.repair();
        awaitCaughtUp();
    }

    /** The audit holds these answers against the first ones too. */
    private void askAgain() {
        List<Observed> decided =
                stage.crowd.sample().where(one -> one.decision() != null).queries();
        int changed = 0;
        try (TollgateClient client = stage.crowd.newClient()) {
            for (int asked = 0; asked < 200; asked++) {
                Observed one = stage.any(decided);
                changed += client.blocking().submit(one.query()).decision().equals(one.decision()) ? 0 : 1;
            }
        }
        stage.verdict.require(changed == 0, changed + " of 200 earlier IDs get another decision");
    }

    private void awaitCaughtUp() throws IOException, InterruptedException {
        stage.verdict.require(Poll.until(Stage.EVENTUALLY, () -> problems().isEmpty()), "the archive has no problems");
    }

    private List<Problem> problems() {
        return stage.capacity().problems().stream()
                .filter(one ->
                        List.of(Problem.ARCHIVE_BEHIND, Problem.ARCHIVE_DAMAGED).contains(one.kind()))
                .toList();
    }

    private Query smallQuery() {
        return Failovers.smallQueryAt(stage, cell.sites().get(0)).withMaxWaitS(10);
    }
}
