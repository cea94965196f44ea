package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Decided;
import dev.tollgate.model.ArchivedCell;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Lease;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.simulation.invariants.ArchivedIdsStay;
import dev.tollgate.simulation.invariants.NeverOverbooked;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RestoresTest {
    private static final long SEEDS = 12;

    @Test
    void seedsThatRestoreCellsKeepEveryPromise() {
        Set<String> seen = new HashSet<>();
        for (long seed = 1; seed <= SEEDS; seed++) {
            try {
                seen.addAll(Simulation.restoring(seed).run(null).counts().keySet());
            } catch (RuntimeException failure) {
                throw new AssertionError("seed " + seed + ": " + failure, failure);
            }
        }

        assertThat(seen).contains(Restores.ARCHIVED, Restores.LOST, Restores.CAME_BACK, Restores.ONLY_CELL);
    }

    @Test
    void anOldLeaseExpiresAfterAShortenedWaitWhichCountsFromTheLaterWord() {
        Regions regions = new Regions();
        String id = regions.admit(regions.pinned(Regions.EU, "eu1", 300).withLeaseS(100));
        ArchivedCell history = ArchivedCell.of(
                "eu",
                Regions.EU,
                0,
                regions.stage.world.group(Regions.EU).books().lastSeq());
        regions.loseAndFence(Regions.EU);
        Estate before = regions.estate();
        Assignment restore =
                new Assignment(true, before.cells().get(Regions.EU).sites(), List.of(), null, null, history);
        Answer added = regions.ask(
                Regions.NA, new Request.Assign("eu-2", restore, before.charter().version()));
        regions.stage.world.addCell(((Answer.Synced) added).charter());
        Supplier<Lease.State> state = () -> ((Answer.Recorded) regions.ask(before.cellCount(), new Request.Get(id)))
                .record()
                .lease()
                .state();
        regions.stage.runFor(60);

        regions.move(Regions.NA, List.of(), List.of(), 40);

        regions.stage.runFor(30);
        assertThat(state.get()).isEqualTo(Lease.State.HELD);
        regions.stage.runFor(15);
        assertThat(state.get()).isEqualTo(Lease.State.EXPIRED);
        regions.move(Regions.NA, List.of(), List.of(), 30);
        assertThat(state.get()).as("after yet another word").isEqualTo(Lease.State.EXPIRED);
    }

    @Test
    void anOldIdThatIsCalledUndecidedIsCaught() {
        assertCaught(
                ArchivedIdsStay.class,
                PlantedBugs.inAnswers(
                        answer -> List.of(answer instanceof Answer.Lost ? new Answer.Unknown("q") : answer)));
    }

    @Test
    void anArchiveThatLosesItsRejectionsIsCaught() {
        assertCaught(
                ArchivedIdsStay.class,
                inTheArchive(found -> found.decision() instanceof Decision.Rejection ? null : found));
    }

    @Test
    void anOldLeaseThatExpiresAtOnceIsCaught() {
        assertCaught(
                ArchivedIdsStay.class,
                inTheArchive(found ->
                        found.settled() ? found : new Decided(found.query(), found.decision(), Lease.State.EXPIRED)));
    }

    @Test
    void aNewGenerationThatDoesNotWaitForOldHoldersIsCaught() {
        assertCaught(NeverOverbooked.class, new Tampering() {
            private @Nullable Estate restored;

            @Override
            public List<Answer> answered(Answer answer) {
                if (answer instanceof Answer.Synced synced) {
                    restored = synced.charter().owners().restores().isEmpty() ? null : new Estate(synced.charter());
                }
                return List.of(answer);
            }

            @Override
            public Message.Gossip said(Message.Gossip gossip) {
                if (restored != null
                        && gossip.charterVersion() == restored.charter().version()) {
                    Arrays.fill(gossip.status().bounds(), 0);
                }
                return gossip;
            }
        });
    }

    private static Tampering inTheArchive(UnaryOperator<Decided> bug) {
        return new Tampering() {
            @Override
            public @Nullable Decided archived(@Nullable Decided decided) {
                return decided == null ? null : bug.apply(decided);
            }
        };
    }

    private static void assertCaught(Class<?> checker, Tampering bug) {
        assertThat(LongStream.rangeClosed(1, 200)
                        .anyMatch(seed -> PlantedBugsTest.catches(Simulation.restoring(seed), checker, bug)))
                .isTrue();
    }
}
