package dev.tollgate.testbed.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.worker.Digest;
import dev.tollgate.worker.Job;
import dev.tollgate.worker.Note;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The source's note may come after the destination's. */
class ReceiptsTest {
    private static final Note.Sent SENT = new Note.Sent("job", 0, new Digest(100, 1));

    private final Receipts receipts = new Receipts(List.of(new Job.Stream(0, 100, List.of())));

    @Test
    void aStreamThatWasCutShortIsNotCalledChanged() {
        assertThat(receipts.note(new Note.Arrived("job", 0, new Digest(60, 2)))).isEqualTo(Receipts.Fault.SHORT);
        assertThat(receipts.note(SENT)).isEqualTo(Receipts.Fault.SHORT);
        assertThat(receipts.complete()).isFalse();
    }

    @Test
    void oneOfFullLengthWithAnotherChecksumIs() {
        assertThat(receipts.note(new Note.Arrived("job", 0, new Digest(100, 2))))
                .isNull();
        assertThat(receipts.note(SENT)).isEqualTo(Receipts.Fault.CHANGED);
    }
}
