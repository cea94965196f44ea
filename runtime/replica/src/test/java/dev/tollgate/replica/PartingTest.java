package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Lease;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replicas that have one log have one ledger. */
class PartingTest {
    @TempDir
    Path root;

    @Test
    void theLeaderAppliesARecordAsItWasLoggedAndNotAsItWasProposed() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.ask(new Request.Submit(Holder.named(Samples.query("q"), "job-\ufffd"), 10_000));
            cell.ask(new Request.Resume("q", "second", 10_000));
            cell.ask(new Request.Complete("q", null, "job-\ud83d"));

            Answer.Recorded answer = (Answer.Recorded) cell.ask(new Request.Cancel("q", "second"));
            assertThat(answer.record().lease().state()).isEqualTo(Lease.State.CANCELLED);
            cell.awaitAgreement();
        }
    }
}
