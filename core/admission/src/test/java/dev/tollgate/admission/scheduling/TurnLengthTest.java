package dev.tollgate.admission.scheduling;

import static dev.tollgate.admission.state.Timeline.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.Outbox;
import dev.tollgate.ledger.Batch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TurnLengthTest implements Outbox {
    private final TurnLength length = new TurnLength(this);
    private long stopwatch;

    @ParameterizedTest
    @CsvSource({"1, 5", "10, 20", "400, 50"})
    void aTurnIsAsLongAsTheWorkBeforeAndAfterASleep(long eachMs, long turnMs) {
        for (int side = 0; side < 2; side++) {
            length.startOtherWork();
            stopwatch += eachMs * MILLISECOND;
            length.startOtherWork();
            length.stopOtherWork();
            stopwatch += 100 * MILLISECOND;
        }

        assertThat(length.next()).isEqualTo(turnMs * MILLISECOND);
        assertThat(length.next()).isEqualTo(Intake.TURN);
    }

    @Override
    public long stopwatch() {
        return stopwatch;
    }

    @Override
    public void propose(Batch batch) {}

    @Override
    public void sendToCell(int cell, Message.Gossip gossip) {}

    @Override
    public void sendToSite(String site, Message.Probe probe) {}
}
