package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Lease;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts a cell on a folder that format 1 wrote. If this fails, the change needs a new format and a way to get there. */
class GoldenFolderTest {
    private static final Path GOLDEN = Path.of("src/test/resources/format-1");

    @Test
    void readsTheCheckpointAndTheLogOfFormatOne(@TempDir Path root) throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0)) {
            for (int replica = 0; replica < 3; replica++) {
                try (Stream<Path> files = Files.walk(GOLDEN)) {
                    for (Path file : files.toList()) {
                        Files.copy(file, cell.folder(replica).resolve(GOLDEN.relativize(file)));
                    }
                }
                // Without it the folder is a backup, and a cell of those waits for the operator.
                Files.createFile(cell.folder(replica).resolve("lock"));
            }
            cell.startAll();
            for (String part : List.of("saved", "logged")) {
                assertThat(state(cell, part + "0")).isEqualTo(Lease.State.COMPLETED);
                assertThat(state(cell, part + "1")).isEqualTo(Lease.State.CANCELLED);
                assertThat(state(cell, part + "2")).isEqualTo(Lease.State.HELD);
                assertThat(record(cell, part + "2").decision()).isEqualTo(Samples.admission(part + "2"));
                assertThat(record(cell, part + "3").decision()).isInstanceOf(Decision.Rejection.class);
            }
            cell.awaitAgreement();
            assertThat(cell.get(0).events(0, 100))
                    .as("the 13 that were stored, and the rise of the feature level")
                    .hasSize(14)
                    .last()
                    .isInstanceOfSatisfying(
                            Event.Amend.class,
                            rise -> assertThat(rise.charter().featureLevel()).isEqualTo(FeatureLevel.OLDEST));
        }
    }

    /** Sends the query again, so that a stored query that has changed its meaning shows as a conflict. */
    private static QueryRecord record(TestCell cell, String id) {
        return ((Answer.Recorded) cell.ask(new Request.Submit(Samples.query(id), 10_000))).record();
    }

    private static Lease.State state(TestCell cell, String id) {
        return record(cell, id).lease().state();
    }

    /** Writes such a folder, for a new format. Give it a working folder and a target. */
    public static void main(String[] arguments) throws IOException {
        try (TestCell cell = new TestCell(Path.of(arguments[0]), 3, TestCell.SMALL, 0).startAll()) {
            decide(cell, "saved");
            DataFolder data = DataFolder.existing(cell.folder(cell.leader()));
            while (new Checkpoints(data).latest() == null) {
                cell.ask(new Request.Sync());
            }
            decide(cell, "logged");
            cell.awaitAgreement();
            cell.stop(0, 1, 2);
            Backup.take(data, Path.of(arguments[1]));
        }
    }

    private static void decide(TestCell cell, String prefix) {
        cell.admit(prefix, 3);
        cell.ask(new Request.Complete(prefix + "0", new Actual(1.0, 2.0)));
        cell.ask(new Request.Cancel(prefix + "1"));
        cell.ask(new Request.Renew(prefix + "2"));
        cell.ask(new Request.Cancel(prefix + "3"));
    }
}
