package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.SpareNote;
import dev.tollgate.model.TenantLimit;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A department has 360 core-seconds a day, and the tenant t is under it. Each query has 2 cores. */
class CoreHoursTest {
    private static final String BUDGET = "core-hours-day:dept";

    private final Regions regions = new Regions(
            TenantLimit.named("dept").maxDailyCoreHours(0.1).build(),
            TenantLimit.named("t").parent("dept").build());

    @Test
    void plansCountAcrossCellsAndPreemptibleOnesToo() {
        regions.admit(query(NA, 60));
        regions.admit(query(EU, 60).withPreemptible(true));
        regions.admit(query(AP, 60));

        for (int home : List.of(NA, EU, AP)) {
            assertThat(regions.reasonFor(query(home, 1).withPreemptible(true))).isEqualTo("over_budget");
        }
        Decision.Rejection tooLarge =
                (Decision.Rejection) regions.submit(query(NA, 181)).decision();
        assertThat(tooLarge.retryable()).isFalse();
        assertThat(tooLarge.blockedBy().get(0).resource()).isEqualTo(BUDGET);
    }

    @ParameterizedTest
    @ValueSource(ints = {NA, EU})
    void anEarlyEndGivesBackWhatWasNotUsed(int home) {
        String id = regions.admit(query(home, 180));
        regions.stage.runFor(30);
        regions.complete(id);

        assertThat(regions.reasonFor(query(AP, 152))).isEqualTo("over_budget");
        regions.admit(query(AP, 148));
    }

    @ParameterizedTest
    @ValueSource(ints = {NA, EU})
    void aQueryThatRunsPastItsPlanEndsOnlyOnceTheBudgetIsSpent(int home) {
        String id = regions.admit(query(home, 1).withLeaseS(10));

        assertThat(regions.keeps(id, 175)).isTrue();
        assertThat(regions.keeps(id, 25)).isFalse();
        assertThat(regions.read(id).lease().preempted()).isEqualTo(new Lease.Preempted("over_budget", BUDGET));
    }

    @Test
    void whatALongLeaseRunsPastTheBudgetIsTakenFromTheNextDay() {
        String id = regions.admit(query(NA, 1));
        regions.stage.runFor(280);
        regions.complete(id);
        regions.stage.world.group(NA).elect(1, 3);
        regions.passADay();
        regions.stage.runFor(5);

        assertThat(regions.reasonFor(query(EU, 108))).isEqualTo("over_budget");
        regions.admit(query(EU, 100));
    }

    @Test
    void aReplacementTakesOverWhatIsLeftOfThePlan() {
        String old = regions.admit(query(NA, 180));
        regions.stage.runFor(30);
        String next = regions.admit(query(NA, 150).withReplaces(old));
        regions.complete(old);
        regions.stage.runFor(30);
        regions.complete(next);

        assertThat(regions.reasonFor(query(EU, 122))).isEqualTo("over_budget");
        regions.admit(query(EU, 116));
    }

    @Test
    void spareIsChargedOnceEvenAfterTheReleaseAndAnElection() {
        String id = regions.admit(query(NA, 10).withPreemptible(true));
        regions.complete(id);
        Request note = new Request.NoteSpare(id, 7, 1, List.of(SpareNote.granted(id, "t", "na0", 100_000)));
        assertThat(regions.ask(id, note)).isInstanceOf(Answer.Noted.class);
        regions.stage.world.group(NA).elect(1, 3);
        regions.stage.runFor(5);
        assertThat(regions.ask(id, note)).isInstanceOf(Answer.Noted.class);
        regions.stage.runFor(3);

        assertThat(regions.reasonFor(query(EU, 131))).isEqualTo("over_budget");
        regions.admit(query(EU, 130));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void oneNoteOfSpareThatSpendsTheBudgetStopsItsQueryOrWhatHasReplacedIt(int replacements) {
        Supplier<Query> onSpare = () -> query(NA, 10).withPreemptible(true).withLeaseS(10);
        String first = regions.admit(onSpare.get());
        String last = first;
        for (int count = 0; count < replacements; count++) {
            String old = last;
            last = regions.admit(onSpare.get().withReplaces(old));
            regions.complete(old);
        }
        regions.stage.world.group(NA).elect(1, 3);
        assertThat(regions.keeps(last, 5)).isTrue();
        regions.ask(first, new Request.NoteSpare(first, 7, 1, List.of(SpareNote.granted(first, "t", "na0", 400_000))));

        assertThat(regions.keeps(last, 20)).isFalse();
        assertThat(regions.read(last).lease().preempted()).isEqualTo(new Lease.Preempted("over_budget", BUDGET));
    }

    @ParameterizedTest
    @CsvSource({"340000, true", "380000, false"})
    void aSilentBorrowerPutsOffAStopOnlyByWhatItMayHold(long used, boolean runsOn) {
        int owner = regions.ownerOf(BUDGET);
        int borrower = owner == AP ? EU : AP;
        String id = regions.admit(query(owner, 1).withPreemptible(true).withLeaseS(10));
        regions.fits(query(borrower, 5).withLeaseS(10));
        regions.stage.world.group(borrower).stop();
        regions.stage.runFor(3);
        regions.ask(id, new Request.NoteSpare(id, 7, 1, List.of(SpareNote.granted(id, "t", "na0", used))));

        assertThat(regions.keeps(id, 20)).isEqualTo(runsOn);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewBudgetIsNotChargedForAQueryThatRanBeforeIt(boolean underAnother) {
        var dept = TenantLimit.named("dept");
        TenantLimit above = (underAnother ? dept.maxDailyCoreHours(100.0) : dept).build();
        regions.setTenants(above, TenantLimit.named("t").parent("dept").build());
        String id = regions.admit(query(NA, 10).withPreemptible(true).withLeaseS(10));
        regions.setTenants(
                above,
                TenantLimit.named("t").parent("dept").maxDailyCoreHours(0.1).build());
        regions.ask(id, new Request.NoteSpare(id, 7, 1, List.of(SpareNote.granted(id, "t", "na0", 900_000))));

        assertThat(regions.keeps(id, 20)).isTrue();
        regions.admit(query(EU, 180));
    }

    @Test
    void aStoppedQuerysRecordSaysWhereAtAnyLaterLeader() {
        String id = regions.admit(query(NA, 10).withPreemptible(true).withCanSlow(false));
        Lease.Preempted why = new Lease.Preempted("reclaimed", "na0");
        regions.ask(id, new Request.NoteSpare(id, 7, 1, List.of(SpareNote.stopped(id, "t", why))));
        regions.ask(id, new Request.Cancel(id));
        regions.stage.world.group(NA).elect(1, 3);
        regions.stage.runFor(5);

        assertThat(regions.read(id).lease().state()).isEqualTo(Lease.State.CANCELLED);
        assertThat(regions.read(id).lease().preempted()).isEqualTo(why);
    }

    private Query query(int home, double durationS) {
        return regions.pinned(home, List.of("na0", "eu0", "ap0").get(home), 2).toBuilder()
                .tenant("t")
                .durationS(durationS)
                .leaseS(1000)
                .build();
    }
}
