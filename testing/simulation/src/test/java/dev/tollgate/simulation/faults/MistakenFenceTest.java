package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Event;
import dev.tollgate.replay.world.Watcher;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MistakenFenceTest {
    @ParameterizedTest
    @ValueSource(longs = {9_287_145, 9_288_783})
    void theSeedsInWhichAFenceOnceBeatAWriteOffKeepEveryPromise(long seed) {
        assertThat(RandomDeadlines.of(seed)).isNull();
        assertThatNoException()
                .isThrownBy(() -> Simulation.withoutJobsOrProblems(seed).run(null));
    }

    /** The others no longer listen to it, so its new leader cannot ask them for the gossip that it lacks. */
    @Test
    void aCellThatElectsALeaderWhileItIsFencedStillLearnsOfItsFence() {
        Regions regions = new Regions();
        regions.cutOff(AP);
        regions.stage.runFor(2);
        assertThat(regions.ask(NA, new Request.Fence("ap"))).isInstanceOf(Answer.Synced.class);
        regions.stage.runFor(2);
        regions.stage.world.group(AP).elect(1, 0);
        regions.stage.world.network().heal();
        regions.stage.runFor(3);

        assertThat(regions.stage.world.group(AP).books().fenced(AP)).isTrue();
    }

    /** The first write-off spares the lease, which then ends before the next is due. */
    @Test
    void aFenceTakesALoanBackFromACellThatStillRuns() {
        Regions regions = new Regions();
        regions.admit(regions.pinned(AP, "na1", 300).withLeaseS(92));
        regions.stage.runFor(1);
        List<Event.Loan> logged = new ArrayList<>();
        regions.stage.watch(new Watcher() {
            @Override
            public void recorded(int cell, Event event) {
                if (cell == NA
                        && event instanceof Event.Loan loan
                        && loan.borrower().equals("ap")
                        && loan.resource().equals("na1")) {
                    logged.add(loan);
                }
            }
        });
        regions.cutOff(AP);
        regions.stage.runFor(2);
        assertThat(regions.ask(NA, new Request.Fence("ap"))).isInstanceOf(Answer.Synced.class);
        regions.stage.runFor(105);

        assertThat(regions.stage.world.group(AP).isStopped()).isFalse();
        assertThat(logged).last().satisfies(loan -> {
            assertThat(loan.lapse()).as("a write-off").isNull();
            assertThat(loan.returned()).isEqualTo(loan.lent());
        });
        assertThat(regions.fits(regions.pinned(NA, "na1", 320))).isTrue();
    }
}
