package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A fence that the operator has given up arrives while its cell is silent. */
class LateFenceTest {
    private final Regions regions = new Regions();
    private Request late;

    @BeforeEach
    void giveAFenceUp() {
        regions.stage.runFor(2);
        regions.cutOff(AP);
        regions.stage.runFor(3);
        late = freshFence();
    }

    @Test
    void itIsRefusedIfTheCellHasBeenBack() {
        comeBackAndFallSilent();

        assertOnlyAFreshOneCounts();
    }

    @Test
    void itIsRefusedByANewLeaderThatHasNeverHeardTheCell() {
        regions.stage.world.group(NA).elect(1, 0);
        regions.stage.runFor(3);
        late = freshFence();
        comeBackAndFallSilent();
        regions.stage.world.group(NA).elect(2, 0);
        regions.stage.runFor(3);

        assertOnlyAFreshOneCounts();
    }

    /** The cell may have been started again behind a cut. */
    @Test
    void itIsRefusedAfterAMinute() {
        regions.stage.runFor(61);

        assertOnlyAFreshOneCounts();
    }

    @Test
    void itsRepeatIsAnsweredOnceItHasTakenEffect() {
        regions.stage.runFor(30);
        assertThat(regions.ask(NA, late)).isInstanceOf(Answer.Synced.class);
        regions.stage.runFor(61);

        assertThat(regions.ask(NA, late)).isInstanceOf(Answer.Synced.class);
    }

    private void comeBackAndFallSilent() {
        regions.stage.world.network().heal();
        regions.stage.runFor(3);
        regions.cutOff(AP);
        regions.stage.runFor(3);
    }

    private void assertOnlyAFreshOneCounts() {
        assertThat(regions.ask(NA, late))
                .isInstanceOfSatisfying(
                        Answer.Invalid.class,
                        refusal -> assertThat(refusal.field()).isEqualTo("seen"));
        assertThat(regions.stage.world.group(NA).books().fenced(AP)).isFalse();
        assertThat(regions.ask(NA, freshFence())).isInstanceOf(Answer.Synced.class);
    }

    private Request freshFence() {
        Answer.Reported reported = (Answer.Reported) regions.ask(NA, new Request.Report());
        return new Request.Fence("ap", reported.report().contact(AP).seen());
    }
}
