package dev.tollgate.admission.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.Outbox;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Batch;
import org.junit.jupiter.api.Test;

class PlanningLoadTest implements Outbox {
    private final Timeline time = new Timeline(0);
    private final PlanningLoad load = new PlanningLoad(time, this);

    private boolean handsOverAfterASecondAt(long microsEachMs) {
        boolean handsOver = false;
        for (int ms = 0; ms < 1000; ms++) {
            load.planned(microsEachMs);
            time.moveTo(time.now() + Timeline.MILLISECOND);
            handsOver = load.handsOver();
        }
        return handsOver;
    }

    @Test
    void theLeaderPlansByItselfWhileThatIsWithinItsShare() {
        assertThat(handsOverAfterASecondAt(90)).isFalse();
        assertThat(handsOverAfterASecondAt(110)).isTrue();
        assertThat(handsOverAfterASecondAt(90)).isFalse();
    }

    @Override
    public double mostOwnPlanning() {
        return 0.1;
    }

    @Override
    public void propose(Batch batch) {}

    @Override
    public void sendToCell(int cell, Message.Gossip gossip) {}

    @Override
    public void sendToSite(String site, Message.Probe probe) {}
}
