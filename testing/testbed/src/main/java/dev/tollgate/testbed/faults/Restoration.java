package dev.tollgate.testbed.faults;

import static dev.tollgate.client.BlockingClient.await;
import static java.util.Objects.requireNonNull;

import dev.tollgate.client.ClientClock;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.deploy.layout.ArchiveChoice;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Cell;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.TopologyView;
import dev.tollgate.testbed.cluster.Jvm;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** A cell falls silent, and is restored from its archive by a command that is killed once. Then the old replicas come back. */
final class Restoration {
    /** Within this time of a decision, the archive has it. */
    private static final int UPLOAD_S = 10;

    private static final int NEW_IDS = 50;

    private final Stage stage;
    private final Cell lost;
    private final String site;
    private final List<Node> oldReplicas;

    private Restoration(Stage stage) {
        this.stage = stage;
        // The first cell numbers the versions, so its loss is the hardest.
        lost = stage.estate.cells().get(0);
        site = lost.sites().get(0);
        oldReplicas = stage.replicas(lost);
    }

    /** The audit sees an overlap if the site is given out while the old generation's last holder may still run. */
    static void play(Stage stage) throws IOException, InterruptedException {
        Restoration play = new Restoration(stage);
        stage.cluster.useArchive(new ArchiveChoice("file://" + play.archive(), null, Successions.LEASE_S));
        String heldId = play.takeMostOfTheSite(play.site).record().id();
        stage.pass(UPLOAD_S + 5);
        long lostUs = ClientClock.micros();
        Fault silence = stage.saboteur.pause(play.oldReplicas);
        Poll.await(Stage.EVENTUALLY, () -> !stage.capacity().cells().get(0).reachable());
        stage.pass(2);

        long askedUs = ClientClock.micros();
        stage.takeUp(play.restoreAfterAFirstTry());
        stage.verdict.note(
                "the new generation is up %.1f s after the first try".formatted(Successions.secondsSince(askedUs)));
        play.checkOldIds(lostUs);
        silence.repair();
        play.checkOldReplicas();
        stage.saboteur.kill(play.oldReplicas);

        play.checkNewIds();
        stage.verdict.require(
                Poll.until(
                        Stage.EVENTUALLY,
                        () -> !requireNonNull(
                                        stage.operator.blocking().get(heldId).record())
                                .held()),
                "a lease that was held at the loss has expired");
        Cell heir = stage.estate.cells().get(stage.estate.cellCount() - 1);
        stage.endure(stage.saboteur.kill(List.of(stage.leader(heir))), 0);
        play.checkOldIds(lostUs);
    }

    private Reservation takeMostOfTheSite(String home) throws IOException {
        return Successions.take(stage, () -> stage.claim(Successions.compute(stage, site), 0.6, home));
    }

    private TopologyView restoreAfterAFirstTry() throws IOException, InterruptedException {
        Path founding = stage.cluster.dir().resolve("restored.json");
        Process first = startCommand(founding);
        Poll.await(Stage.EVENTUALLY, () -> !first.isAlive() || isArchiveClosed());
        stage.verdict.note(
                "the first try ended with status " + first.destroyForcibly().waitFor());
        if (startCommand(founding).waitFor() != 0) {
            throw new IOException("cell restore failed: " + Files.readString(stage.cluster.log("restore")));
        }
        return Documents.read(founding, TopologyView.class);
    }

    /** That comes between the fence and the new cell. */
    private boolean isArchiveClosed() throws IOException {
        Path generations = archive().resolve(stage.estate.charter().clusterId() + "/" + lost.name());
        try (Stream<Path> all = Files.list(generations)) {
            return all.anyMatch(generation -> Files.exists(generation.resolve("closed")));
        }
    }

    private Path archive() {
        return stage.cluster.dir().resolve("archive").toAbsolutePath();
    }

    private Process startCommand(Path founding) throws IOException {
        List<String> command = new ArrayList<>(List.of(Jvm.java()));
        command.addAll(Jvm.arguments("command", 1, Jvm.MAIN_CLASS));
        command.addAll(List.of(
                "cell",
                "restore",
                lost.name(),
                "--accept-data-loss",
                "--url="
                        + stage.agents(stage.sites().get(stage.sites().size() - 1))
                                .get(0)
                                .url(),
                "--archive=file://" + archive(),
                "--out=" + founding));
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(stage.cluster.log("restore").toFile())
                .start();
    }

    /** Each is submitted again, which a new generation must never take for a new query. */
    private void checkOldIds(long lostUs) {
        Sample old = stage.crowd.sample().where(one -> stage.homeOf(one).name().equals(lost.name()));
        Map<Observed, CompletableFuture<QueryRecord>> again = new LinkedHashMap<>();
        old.queries()
                .forEach(one ->
                        again.put(one, stage.crowd.clientOf(one.query().id()).submit(one.query())));
        int same = 0;
        int gone = 0;
        int wrong = 0;
        for (Map.Entry<Observed, CompletableFuture<QueryRecord>> asked : again.entrySet()) {
            Observed first = asked.getKey();
            int status = Successions.statusOf(() -> await(asked.getValue()));
            if (status == 200
                    && (first.decision() == null
                            || first.decision().equals(await(asked.getValue()).decision()))) {
                same++;
            } else if (status == 410
                    && (first.decision() == null || first.answeredUs() > lostUs - UPLOAD_S * 1_000_000L)) {
                gone++;
            } else {
                wrong++;
            }
        }
        stage.verdict.require(
                same > 0 && gone > 0 && wrong == 0,
                "%,d old IDs got their decisions, %,d later ones 410, and %,d anything else"
                        .formatted(same, gone, wrong));
    }

    private void checkOldReplicas() throws IOException, InterruptedException {
        long backUs = ClientClock.micros();
        AtomicInteger admitted = new AtomicInteger();
        for (Node replica : oldReplicas) {
            try (TollgateClient client = TollgateClient.connect(ClientOptions.of(replica.url()))) {
                Poll.await(
                        Stage.EVENTUALLY,
                        () -> Successions.statusOf(() -> {
                                    Query small = stage.claim(Successions.compute(stage, site), 0.001, site);
                                    return admitted.addAndGet(
                                            client.blocking().submit(small).mayRun() ? 1 : 0);
                                })
                                == 410);
            }
        }
        stage.verdict.require(
                admitted.get() == 0,
                "the old replicas admitted %d, and all gave 410 within %.1f s"
                        .formatted(admitted.get(), Successions.secondsSince(backUs)));
    }

    private void checkNewIds() throws IOException {
        String suffix = stage.estate.suffixOf(stage.estate.cellCount() - 1);
        takeMostOfTheSite(suffix.substring(1)).close();
        int admitted = 0;
        for (int sent = 0; sent < NEW_IDS; sent++) {
            String id = stage.operator.blocking().newId("new", site);
            try (Reservation got = await(stage.crowd.reserve(stage.claim(Successions.compute(stage, site), 0.001, site)
                    .withId(id)
                    .withMaxWaitS(30)))) {
                admitted += got.mayRun() && id.endsWith(suffix) ? 1 : 0;
            }
        }
        stage.verdict.require(
                admitted == NEW_IDS, "the new generation admitted %d of %d new IDs".formatted(admitted, NEW_IDS));
    }
}
