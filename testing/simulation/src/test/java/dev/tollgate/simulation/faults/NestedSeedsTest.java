package dev.tollgate.simulation.faults;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.model.KeptCores;
import dev.tollgate.model.Lease;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.TenantLimitBuilder;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.simulation.invariants.HoldersFit;
import dev.tollgate.simulation.invariants.NeverOverbooked;
import dev.tollgate.simulation.invariants.ReleasedOnce;
import dev.tollgate.simulation.invariants.RunsEndInTime;
import dev.tollgate.simulation.invariants.TenantPromisesKept;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The seeds that have nested tenants, and bugs that are planted in them. */
class NestedSeedsTest {
    @Test
    void everyLevelsLimitsHoldThroughFaults() {
        assertThat(Campaign.run(RandomNesting.FIRST_SEED + 60, 40, 2, done -> {})
                        .failures())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(classes = {NeverOverbooked.class, HoldersFit.class, TenantPromisesKept.class})
    void aRestartedLedgerThatForgetsParentsIsCaught(Class<?> checker) {
        assertCaught(checker, tenant -> tenant.parent(null));
    }

    @Test
    void aRestartedLedgerThatForgetsMaxRunningIsCaught() {
        assertCaught(HoldersFit.class, tenant -> tenant.maxRunning(null));
    }

    @Test
    void aRestartedLedgerThatForgetsMaxRunSIsCaught() {
        assertCaught(RunsEndInTime.class, tenant -> tenant.maxRunS(null));
    }

    @Test
    void aRestartedLedgerThatForgetsEitherPartOfADividedQuotaIsCaught() {
        assertCaught(ReleasedOnce.class, PlantedBugs.forgettingClaimsOn(quota -> KeptCores.isKept(quota.name())));
        assertCaught(ReleasedOnce.class, PlantedBugs.forgettingClaimsOn(quota -> KeptCores.isRest(quota.name())));
    }

    @Test
    void aHolderThatMustStopBeforeItsMaxRunSIsCaught() {
        Tampering bug = PlantedBugs.inAnswers(answer -> List.of(endingEarly(answer)));
        assertThat(LongStream.range(0, 500)
                        .anyMatch(seed -> PlantedBugsTest.catches(
                                Simulation.silencing(RandomNesting.FIRST_SEED + seed),
                                LeasesOutliveASilence.class,
                                bug)))
                .isTrue();
    }

    /** The script's leases last 20 s or more, so it is max_run_s that makes a promise this short. */
    private static Answer endingEarly(Answer answer) {
        if (answer instanceof Answer.Recorded recorded && recorded.record().mayRun()) {
            QueryRecord right = recorded.record();
            double remainingS = requireNonNull(right.lease()).remainingS();
            if (right.id().startsWith("kept") && remainingS < 15) {
                Lease shorter = new Lease(Lease.State.HELD, Math.max(0.001, remainingS - 4));
                return new Answer.Recorded(new QueryRecord(right.decision(), shorter));
            }
        }
        return answer;
    }

    private static void assertCaught(Class<?> checker, UnaryOperator<TenantLimitBuilder> forget) {
        Tampering bug = PlantedBugs.inRestoredTopology(was -> was.withTenants(was.tenants().stream()
                .map(tenant -> forget.apply(tenant.toBuilder()).build())
                .toList()));
        assertCaught(checker, bug);
    }

    private static void assertCaught(Class<?> checker, Tampering bug) {
        assertThat(LongStream.range(0, 500)
                        .anyMatch(seed -> PlantedBugsTest.catches(
                                new Simulation(RandomNesting.FIRST_SEED + seed, 0), checker, bug)))
                .isTrue();
    }
}
