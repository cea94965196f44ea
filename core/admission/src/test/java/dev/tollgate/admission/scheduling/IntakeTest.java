package dev.tollgate.admission.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IntakeTest {
    private final Timeline time = new Timeline(0);
    private final Intake intake = new Intake(time);

    private void add(String tenant, int count, int inputs) {
        Query query = Query.of("q", 10, Collections.nCopies(inputs, Input.of(List.of("ams"), 1, 1)))
                .withTenant(tenant);
        for (int added = 0; added < count; added++) {
            intake.add(new Attempt(query, 1, 0, time.stamp(), false));
        }
    }

    @Test
    void aStallShedsNoLightTenant() {
        add("light", 400, 1);
        time.moveTo(20 * Timeline.SECOND);

        assertThat(intake.overloadedTenants()).isEmpty();
    }

    @Test
    void aFewWideQueriesAreShedBeforeManySmallOnes() {
        add("light", 400, 1);
        add("flood", 2, Query.MAX_INPUTS);
        time.moveTo(Timeline.SECOND);

        for (int more = 0; more < 100; more++) {
            assertThat(intake.overloadedTenants()).containsExactly("flood");
            add("flood", 1, Query.MAX_INPUTS);
        }
    }

    @Test
    void aFloodUnderManyNamesIsShed() {
        for (int name = 0; name < 60; name++) {
            add("flood" + name, 50, 1);
        }
        add("light", 2, 1);
        time.moveTo(Timeline.SECOND);

        assertThat(intake.overloadedTenants()).hasSize(60).doesNotContain("light");
    }

    @Test
    void aLateBacklogOfVeryManyTenantsTakesNoMoreFromAny() {
        for (int name = 0; name < 3000; name++) {
            add("flood" + name, 1, 1);
        }
        assertThat(intake.isOverloaded("another")).isFalse();
        time.moveTo(Timeline.SECOND);
        assertThat(intake.isOverloaded("another")).isTrue();

        while (intake.size() > 1000) {
            intake.takeTurn(Intake.TURN);
        }
        assertThat(intake.isOverloaded("another")).isFalse();
    }

    @Test
    void aTenantIsBlamedOnlyForWhatIsStillQueued() {
        add("flood", 600, 1);
        time.moveTo(Timeline.SECOND);

        List<Attempt> turn = intake.takeTurn(Intake.TURN);
        assertThat(intake.overloadedTenants()).isEmpty();
        intake.putBack(turn);
        assertThat(intake.overloadedTenants()).containsExactly("flood");
    }

    @Test
    void aStallShedsAFloodButNoLightTenantWhetherAloneOrBesideIt() {
        add("light", 100, 1);
        time.moveTo(5 * Timeline.SECOND);
        assertThat(intake.overloadedTenants()).isEmpty();

        add("flood", 500, 1);
        time.moveTo(10 * Timeline.SECOND);
        for (int more = 0; more < 1000; more++) {
            assertThat(intake.overloadedTenants()).containsExactly("flood");
            add("flood", 1, 1);
        }
    }

    @Test
    void aThinFloodUnderManyNamesIsShed() {
        for (int name = 0; name < 300; name++) {
            add("flood" + name, 10, 1);
        }
        add("light", 2, 1);
        time.moveTo(Timeline.SECOND);

        assertThat(intake.overloadedTenants()).hasSize(300).doesNotContain("light");
    }

    @ParameterizedTest
    @CsvSource({"0, 246, 246", "50, 492, 0", "300, 246, 246"})
    void deepQueuesGoByArrivalOnlyInAShortBacklogAndAShallowOneNeverWaitsForThem(
            long waitedMs, long first, long second) {
        add("first", 2000, 1);
        add("second", 2000, 1);
        add("shallow", 8, 1);
        time.moveTo(waitedMs * Timeline.MILLISECOND);

        Map<String, Long> turn = intake.takeTurn(Intake.TURN).stream()
                .collect(Collectors.groupingBy(attempt -> attempt.query.tenant(), Collectors.counting()));

        assertThat(turn.get("shallow")).isEqualTo(8);
        assertThat(turn.get("first")).isEqualTo(first);
        assertThat(turn.getOrDefault("second", 0L)).isEqualTo(second);
    }

    @Test
    void aBusyTenantKeepsUpThoughEveryTurnBringsANewOne() {
        for (int turn = 0; turn < 200; turn++) {
            add("busy", 20, 1);
            add("new" + turn, 1, 1);
            intake.takeTurn(Intake.TURN).forEach(attempt -> intake.planned(attempt, 200));
            time.moveTo(time.now() + Intake.TURN);

            assertThat(intake.longestDelay()).isLessThan(4 * Intake.TURN);
        }
    }

    @Test
    void aTenantWhoseQueryWasPutBackHasTheNextTurnWithoutTheOneThatUsedUpTheLast() {
        add("slow", 100, 1);
        add("light", 1, 1);
        List<Attempt> turn = intake.takeTurn(Intake.TURN);
        intake.planned(turn.remove(0), 4 * Intake.TURN);
        intake.putBack(turn);

        assertThat(intake.takeTurn(Intake.TURN))
                .extracting(attempt -> attempt.query.tenant())
                .containsExactly("light");
    }
}
