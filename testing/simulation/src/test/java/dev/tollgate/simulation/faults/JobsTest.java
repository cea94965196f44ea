package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Holder;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.simulation.invariants.HoldersFit;
import dev.tollgate.simulation.invariants.OneHolderRuns;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    @Test
    void aPollOfAReplacementThatFreesTheOldRoomIsCaught() {
        Map<String, String> replaced = new HashMap<>();
        Tampering freeing = PlantedBugs.inEntries(entry -> {
            if (entry instanceof Entry.Admit admit) {
                replaced.put(admit.query().id(), admit.query().replaces());
            }
            String old = entry instanceof Entry.Renew renew ? replaced.remove(renew.id()) : null;
            return old == null ? entry : new Entry.Complete(old, null);
        });
        assertThat(firstCatch(HoldersFit.class, freeing)).isPresent();
    }

    @Test
    void aResumeThatWaitsForNoEarlierHolderIsCaught() {
        Tampering hasty = PlantedBugs.inEntries(
                entry -> entry instanceof Entry.Resume resume ? new Entry.Renew(resume.id()) : entry);
        assertThat(firstCatch(OneHolderRuns.class, hasty)).isPresent();
    }

    @Test
    void anEndingThatLosesItsHoldersNameIsCaught() {
        Tampering nameless = PlantedBugs.inEntries(
                entry -> entry instanceof Entry.Cancel cancel ? new Entry.Cancel(cancel.id()) : entry);
        assertThat(firstCatch(HoldersFit.class, nameless)).isPresent();
    }

    @Test
    void seedsInWhichOperatorsEndRunningJobsKeepEveryPromise() {
        long ended = 0;
        for (long seed = 1; seed <= 100; seed++) {
            ended += Simulation.withJobs(Jobs.LAST_SEED_WITHOUT_OPERATORS + seed)
                    .run(null)
                    .counts()
                    .getOrDefault("running job ended by another", 0L);
        }
        assertThat(ended).isGreaterThan(30);
    }

    @Test
    void anOperatorsCancellationThatPassesForTheHoldersIsCaught() {
        Tampering trusting =
                PlantedBugs.inEntries(entry -> entry instanceof Entry.Cancel cancel && cancel.holder() == null
                        ? new Entry.Cancel(cancel.id(), Holder.NO_NAME)
                        : entry);
        assertThat(firstCatch(Jobs.LAST_SEED_WITHOUT_OPERATORS, HoldersFit.class, trusting))
                .isPresent();
    }

    private static OptionalLong firstCatch(Class<?> checker, Tampering bug) {
        return firstCatch(0, checker, bug);
    }

    private static OptionalLong firstCatch(long afterSeed, Class<?> checker, Tampering bug) {
        return LongStream.rangeClosed(afterSeed + 1, afterSeed + SEEDS)
                .filter(seed -> PlantedBugsTest.catches(Simulation.withJobs(seed), checker, bug))
                .findFirst();
    }
}
