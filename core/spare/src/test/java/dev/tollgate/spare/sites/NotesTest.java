package dev.tollgate.spare.sites;

import static dev.tollgate.spare.sites.TwoSites.CORES;
import static dev.tollgate.spare.sites.TwoSites.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.model.Lease;
import dev.tollgate.model.SpareNote;
import dev.tollgate.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What sites and nodes tell a query's home, and each other. */
class NotesTest {
    private final TwoSites world = new TwoSites();

    @Test
    void onlyWhatIsGrantedAboveTheFloorIsChargedAndByOneAgent() {
        world.reservedBy.get("owner").put("a", 60_000L);
        world.run(SECOND);
        world.hold("q", "x", 1, 0.2, Map.of("a", CORES, "b", CORES / 2));
        world.run(20 * SECOND);
        end("q");

        assertThat(coreSeconds("a")).isCloseTo(40 * 20, within(30.0));
        assertThat(coreSeconds("b")).isCloseTo(20 * 20, within(30.0));
    }

    @Test
    void aHolderThatCallsTwoNodesIsChargedOnceAndOneThatIsPausedNotAtAll() {
        world.hold("q", "x", 1, 0, Map.of("a", CORES));
        for (int turn = 0; turn < 20; turn++) {
            world.hold("q", turn % 2 == 0 ? "y" : "x", 1, 0, Map.of("a", CORES));
            world.run(SECOND / 2);
        }
        world.reservedBy.get("owner").put("a", CORES);
        world.run(20 * SECOND);
        end("q");

        assertThat(coreSeconds("a")).isCloseTo(100 * 10, within(60.0));
    }

    @Test
    void aHolderThatVanishesIsChargedForItsLastAnswer() {
        world.hold("q", "x", 1, 0, Map.of("a", CORES));
        world.stopCalling("q");
        world.run(10 * SECOND);

        assertThat(coreSeconds("a")).isCloseTo(100 * 2.2, within(20.0));
    }

    @Test
    void aStopIsToldOnceWithItsPlace() {
        world.holdRigid("job", "x", 1, 1, Map.of("a", CORES, "b", CORES));
        world.run(SECOND);
        world.reservedBy.get("owner").put("b", 1L);
        world.run(5 * SECOND);

        assertThat(stops()).containsExactly(new Lease.Preempted("reclaimed", "b"));
    }

    @Test
    void aCancellationCountsAsAStopOnlyIfTheGrantHadRunOut() {
        world.holdRigid("cut", "x", 1, 1, Map.of("a", CORES));
        world.holdRigid("willing", "x", 1, 1, Map.of("b", CORES));
        world.run(SECOND);
        world.cut("x", "a1", "a2");
        world.run(2 * SECOND + SpareTimes.TICK);
        List.of("cut", "willing").forEach(id -> world.desks.get("x").ended(id, true, world.now));

        assertThat(stops()).containsExactly(new Lease.Preempted("unreachable", "a"));
    }

    @Test
    void anotherNodeCarriesARigidJobOnByItsDepositAlone() {
        world.holdRigid("job", "x", 2, 1, Map.of("a", CORES));
        world.run(SECOND);
        world.holdRigid("rival", "y", 1, 1, Map.of("a", CORES));
        world.desks.remove("x");
        world.stopCalling("job");
        world.run(SECOND);

        List<Double> speeds = new ArrayList<>();
        world.desks.get("y").keep(world.deposits.find("job", world.now), world.now);
        world.desks.get("y").claim("job", world.now, speed -> speeds.add(speed.speed()));
        world.run(SECOND / 4);

        assertThat(speeds).containsExactly(1.0);
        assertThat(world.deposits.find("job", world.now + 5 * SECOND)).isNull();
    }

    @Test
    void aMessageIsRepeatedUnchangedUntilItIsHeardAndALostCellHoldsUpNoOther() {
        List<String> sent = new ArrayList<>();
        List<Consumer<Boolean>> answers = new ArrayList<>();
        NoteQueue queue = new NoteQueue((number, notes, settled) -> {
            sent.add(number + "" + notes.stream().map(SpareNote::id).toList());
            answers.add(settled);
        });
        queue.add(0, SpareNote.granted("a", "t", "s", 1));
        queue.tick(0);
        queue.add(0, SpareNote.granted("b", "t", "s", 1));
        queue.add(1, SpareNote.granted("c", "t", "s", 1));
        queue.tick(SECOND);
        answers.get(0).accept(false);
        queue.tick(2 * SECOND);
        answers.get(2).accept(true);
        queue.tick(3 * SECOND);

        assertThat(sent).containsExactly("1[a]", "2[c]", "1[a]", "3[b]");
    }

    @Test
    void noGrantIsLostWhileManyQueriesWaitForACell() {
        List<SpareNote> heard = new ArrayList<>();
        NoteQueue queue = new NoteQueue((number, notes, settled) -> {
            heard.addAll(notes);
            settled.accept(true);
        });
        for (int note = 0; note < 15 * 40_000; note++) {
            queue.add(0, SpareNote.granted("q" + note % 40_000, "t", "s", 2));
        }
        queue.tick(0);

        assertThat(queue.dropped()).isZero();
        assertThat(heard).hasSize(40_000).allMatch(note -> note.millicoreS() == 30);
    }

    @Test
    @KnownBug("MA22")
    void anAgentThatIsKilledLosesNoGrant() {
        world.hold("q", "x", 1, 0, Map.of("a", CORES));
        world.run(19 * SECOND);
        List.of("a1", "a2").forEach(world::startAgent);
        end("q");

        assertThat(coreSeconds("a")).isCloseTo(100 * 19, within(60.0));
    }

    private void end(String id) {
        world.stopCalling(id);
        world.desks.values().forEach(desk -> desk.ended(id, world.now));
        world.run(SECOND);
    }

    private double coreSeconds(String site) {
        return world.notes.stream()
                        .filter(note -> site.equals(note.site()))
                        .mapToLong(SpareNote::millicoreS)
                        .sum()
                / 1e3;
    }

    private List<Lease.Preempted> stops() {
        return world.notes.stream()
                .map(SpareNote::stop)
                .filter(Objects::nonNull)
                .toList();
    }
}
