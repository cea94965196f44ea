package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.PlantedBugs.inEntries;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Placement;
import dev.tollgate.model.SpareNote;
import dev.tollgate.model.Speed;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.simulation.invariants.FloorsAreKept;
import dev.tollgate.simulation.invariants.SpeedsFit;
import dev.tollgate.spare.sites.CellReservations;
import java.util.Arrays;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Like {@link PlantedBugsTest}, for floors and spare. */
class PlantedSpareBugsTest {
    @Test
    void aFloorThatIsHigherThanWhatIsReservedIsCaught() {
        assertCaught(
                FloorsAreKept.class,
                inPlacements(one -> new Placement(one.parts(), one.reserved(), one.usd(), 1, one.deadline())));
    }

    @Test
    void aFloorWithNoDeadlineIsCaught() {
        assertCaught(
                FloorsAreKept.class,
                inPlacements(one -> new Placement(one.parts(), one.reserved(), one.usd(), one.floor(), null)));
    }

    @Test
    void aHolderThatIsToldHalfItsSpeedIsCaught() {
        assertCaught(
                FloorsAreKept.class,
                inSpeeds(one ->
                        new Speed(one.id(), one.speed() / 2, one.floor(), one.cores(), one.limitedBy(), one.validS())));
    }

    @Test
    void anAnswerThatHoldsTooLongIsCaught() {
        assertCaught(
                SpeedsFit.class,
                inSpeeds(one ->
                        new Speed(one.id(), one.speed(), one.floor(), one.cores(), one.limitedBy(), 5 * one.validS())));
    }

    @Test
    void aSiteThatIsNotToldOfABorrowersFloorsIsCaught() {
        Tampering bug = new SpareTampering() {
            @Override
            public CellReservations reported(CellReservations report) {
                return report.asOwner() != null
                        ? report
                        : new CellReservations(report.cell(), report.epoch(), report.stamp(), Map.of(), null);
            }
        };
        assertCaught(SpeedsFit.class, bug);
        assertCaught(SpareIsHandedOut.class, bug);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void aSiteThatChargesTheWrongAmountIsCaught(int times) {
        assertCaught(CoreHoursAreCharged.class, new SpareTampering() {
            @Override
            public SpareNote noted(SpareNote note) {
                return new SpareNote(note.id(), note.tenant(), note.site(), times * note.millicoreS(), note.stop());
            }
        });
    }

    @Test
    void aCellThatIsNotToldOfAnothersUrgentQueriesIsCaught() {
        double markOfPeaksByDeadline = -5;
        Tampering bug = new Tampering() {
            @Override
            public Message.Gossip said(Message.Gossip gossip) {
                double[] news = gossip.prices();
                // The last two figures are times.
                IntStream.range(0, news.length - 2)
                        .filter(at -> news[at] == markOfPeaksByDeadline)
                        .findFirst()
                        .ifPresent(mark -> Arrays.fill(news, mark + 1, news.length - 2, 0));
                return gossip;
            }
        };
        assertThat(LongStream.iterate(16, seed -> seed + 30)
                        .limit(40)
                        .anyMatch(seed -> PlantedBugsTest.catches(new Simulation(seed), UrgentRoomIsKept.class, bug)))
                .isTrue();
    }

    private static Tampering inPlacements(UnaryOperator<Placement> bug) {
        return inEntries(entry -> {
            if (entry instanceof Entry.Admit admit) {
                Decision.Admission right = admit.decision();
                return new Entry.Admit(
                        admit.query(),
                        new Decision.Admission(
                                right.id(), bug.apply(right.placement()), right.cost(), right.threshold()),
                        admit.guaranteed(),
                        admit.carried(),
                        admit.paidMicroUsd(),
                        admit.shrinks(),
                        admit.expectedS(),
                        admit.mayBePolled());
            }
            return entry;
        });
    }

    private static Tampering inSpeeds(UnaryOperator<Speed> bug) {
        return new SpareTampering() {
            @Override
            public Speed told(Speed speed) {
                return bug.apply(speed);
            }
        };
    }

    /** Only every third seed has deadlines. */
    private static void assertCaught(Class<?> checker, Tampering bug) {
        assertThat(LongStream.iterate(1, seed -> seed + 3)
                        .limit(300)
                        .anyMatch(seed -> PlantedBugsTest.catches(new Simulation(seed), checker, bug)))
                .as(checker.getSimpleName())
                .isTrue();
    }
}
