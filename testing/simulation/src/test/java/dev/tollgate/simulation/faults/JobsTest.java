package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Capability;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.simulation.invariants.HoldersFit;
import dev.tollgate.simulation.invariants.OneHolderRuns;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Clients that resume, hang up, poll, shrink and replace, judged by what they themselves believe. */
class JobsTest {
    private static final long SEEDS = 1000;

    @Test
    void seedsWithJobsKeepEveryPromiseAndMeetEachSituationOften() {
        Campaign campaign = Campaign.run(Jobs.LAST_SEED_WITHOUT + 1, 500, 4, done -> {});
        assertThat(campaign.failures()).isEmpty();
        assertThat(campaign.tooRare()).isEmpty();
        assertThat(List.of(
                        "poll", "hang-up", "shrink", "replacement heard of", "resume heard of", "start after a resume"))
                .allSatisfy(
                        kind -> assertThat(campaign.counts().get(kind)).as(kind).isGreaterThan(100));
    }

    /** Some seeds begin at level 2, and so run the rule of the last release. */
    @Test
    void theRuleOfLevelTwoIsCaughtFreeingTheOldRoomWhenAReplacementIsPolled() {
        assertThat(firstCatch(Jobs.Mix.ONLY_REPLACING_AT_ANY_LEVEL, HoldersFit.class, Tampering.NONE))
                .isPresent();
    }

    @Test
    void theRuleOfLevelTwoIsCaughtLettingAResumerStartBesideAPlainSubmitter() {
        assertThat(firstCatch(Jobs.Mix.ONLY_RESUMING_AT_ANY_LEVEL, OneHolderRuns.class, Tampering.NONE))
                .isPresent();
    }

    @Test
    void anEndingThatLosesItsHoldersNameIsCaught() {
        Tampering nameless = PlantedBugs.inEntries(
                entry -> entry instanceof Entry.Cancel cancel ? new Entry.Cancel(cancel.id()) : entry);
        assertThat(firstCatch(Jobs.Mix.ALL, HoldersFit.class, nameless)).isPresent();
    }

    private static OptionalLong firstCatch(Jobs.Mix mix, Class<?> checker, Tampering bug) {
        return LongStream.rangeClosed(1, SEEDS)
                .filter(seed -> Simulation.withJobs(seed, mix).beginsWith(Capability.SUPERSEDED_PROMISES)
                        == (mix == Jobs.Mix.ALL))
                .filter(seed -> PlantedBugsTest.catches(Simulation.withJobs(seed, mix), checker, bug))
                .findFirst();
    }
}
