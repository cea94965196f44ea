package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.ActivityView;
import dev.tollgate.model.Problem;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DataFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class LastDayTest {
    private static final Instant FROM = Instant.ofEpochMilli(
            System.currentTimeMillis() / ActivityView.SLOT_MS * ActivityView.SLOT_MS - ActivityView.SLOT_MS);

    @Test
    void theLastDayComesThroughARefillAndARestartOfEveryReplica(@TempDir Path root) throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0).startAll()) {
            int lost = (cell.leader() + 1) % 3;
            cell.stop(lost);
            cell.empty(lost);
            TestCell.awaitTrue(() -> day(cell).incidents().stream()
                    .anyMatch(incident -> incident.kind().equals(Problem.REPLICA_SILENT)));
            cell.admit("q", 200);
            cell.start(lost);
            TestCell.awaitTrue(() -> cell.get(lost).obstacle() == null);
            cell.awaitAgreement();

            cell.stop(0, 1, 2);
            Checkpoint refilled = new Checkpoints(DataFolder.existing(cell.folder(lost))).latest();
            assertThat(refilled.activity().lastSeq())
                    .isEqualTo(refilled.ledger().lastSeq());
            cell.startAll();
            ActivityView day = day(cell);
            assertThat(LongStream.of(day.admitted()).sum()).isEqualTo(200);
            assertThat(day.tenants().get(0).running()).isEqualTo(200);
            assertThat(day.incidents()).anyMatch(incident -> incident.kind().equals(Problem.REPLICA_SILENT));
        }
    }

    private static ActivityView day(TestCell cell) {
        return ((Answer.Day) cell.ask(new Request.ReadActivity(FROM, null))).view();
    }
}
