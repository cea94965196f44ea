package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Clients submit without pause while one replica at a time is restarted, emptied, restored or cut off. Every decision
 * that a client got must then be in every history, once. For a long run: -Dsoak.rounds=100 -Dsoak.seed=N.
 */
class SoakTest {
    private static final int CLIENTS = 4;

    @TempDir
    Path root;

    @Test
    void noAcknowledgedDecisionIsLostOrChanged() throws IOException {
        Random random = new Random(Long.getLong("soak.seed", 1));
        Queue<Decision> acknowledged = new ConcurrentLinkedQueue<>();
        AtomicBoolean over = new AtomicBoolean();
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 20).startAll()) {
            List<CompletableFuture<Void>> clients = IntStream.range(0, CLIENTS)
                    .mapToObj(client -> CompletableFuture.runAsync(
                            () -> submit(cell, "c" + client + "-", over, acknowledged),
                            task -> new Thread(task).start()))
                    .toList();
            try {
                for (int round = 0; round < Integer.getInteger("soak.rounds", 3); round++) {
                    cell.awaitAgreement();
                    strike(cell, random.nextBoolean() ? cell.leader() : random.nextInt(3), random.nextInt(5));
                }
            } finally {
                over.set(true);
            }
            clients.forEach(CompletableFuture::join);
            cell.awaitAgreement();
            List<Decision> recorded = TestCell.history(cell.get(0)).stream()
                    .flatMap(event -> event instanceof Event.Admit admit
                            ? Stream.<Decision>of(admit.decision())
                            : event instanceof Event.Reject reject ? Stream.of(reject.decision()) : Stream.empty())
                    .toList();
            assertThat(acknowledged).isNotEmpty().hasSameSizeAs(recorded);
            assertThat(new HashSet<>(recorded)).isEqualTo(new HashSet<>(acknowledged));
            System.out.println("The soak checked " + recorded.size() + " decisions.");
        }
    }

    private static void submit(TestCell cell, String prefix, AtomicBoolean over, Queue<Decision> acknowledged) {
        for (int number = 0; !over.get(); ) {
            if (cell.ask(new Request.Submit(Samples.query(prefix + number), 25_000)) instanceof Answer.Recorded found) {
                acknowledged.add(found.record().decision());
                number++;
            }
        }
    }

    private void strike(TestCell cell, int victim, int fault) throws IOException {
        Path backup = root.resolve("backup");
        switch (fault) {
            case 0 -> cell.stop(victim);
            case 1 -> {
                cell.stop(victim);
                cell.empty(victim);
            }
            case 2 -> {
                Backup.take(DataFolder.existing(cell.folder(victim)), backup);
                cell.setCut((victim + 1) % 3, true);
                cell.ask(new Request.Sync());
                cell.stop(victim);
                cell.empty(victim);
                Files.move(backup, cell.folder(victim));
                cell.setCut((victim + 1) % 3, false);
            }
            case 3 -> {
                cell.setCut(victim, true);
                cell.ask(new Request.Sync());
                cell.setCut(victim, false);
            }
            default -> cell.stop(0, 1, 2);
        }
        cell.start(IntStream.range(0, 3)
                .filter(replica -> cell.get(replica) == null)
                .toArray());
    }
}
