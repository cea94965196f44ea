package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.PlantedBugs.inEntries;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Speed;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.simulation.invariants.FloorsAreKept;
import dev.tollgate.simulation.invariants.SpeedsFit;
import dev.tollgate.spare.sites.CellReservations;
import dev.tollgate.spare.sites.SpareMessage.Claim;
import dev.tollgate.spare.sites.SpareMessage.Claims;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Like {@link PlantedBugsTest}, for floors and spare. */
class PlantedSpareBugsTest {
    @Test
    void aFloorThatIsHigherThanWhatIsReserved() {
        assertCaught(
                FloorsAreKept.class,
                inPlacements(one -> new Placement(one.parts(), one.reserved(), one.usd(), 1, one.deadline())));
    }

    @Test
    void aFloorWithNoDeadline() {
        assertCaught(
                FloorsAreKept.class,
                inPlacements(one -> new Placement(one.parts(), one.reserved(), one.usd(), one.floor(), null)));
    }

    @Test
    void aHolderThatIsToldHalfItsSpeed() {
        assertCaught(
                FloorsAreKept.class,
                inSpeeds(one ->
                        new Speed(one.id(), one.speed() / 2, one.floor(), one.cores(), one.limitedBy(), one.validS())));
    }

    @Test
    void anAnswerThatHoldsTooLong() {
        assertCaught(
                SpeedsFit.class,
                inSpeeds(one ->
                        new Speed(one.id(), one.speed(), one.floor(), one.cores(), one.limitedBy(), 5 * one.validS())));
    }

    @Test
    void aSiteThatIsNotToldOfABorrowersFloors() {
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

    @Test
    void aQueryThatKeepsSpareWhichItCannotUse() {
        assertCaught(SpareIsHandedOut.class, new SpareTampering() {
            @Override
            public Claims claimed(Claims claims) {
                List<Claim> greedy = claims.claims().stream()
                        .map(one -> new Claim(one.id(), one.rank(), one.floor(), one.needs(), 1))
                        .toList();
                return new Claims(claims.sentAt(), greedy, claims.watched(), claims.ended());
            }
        });
    }

    @Test
    void aCellThatNeverSaysThatItsDemandHasEnded() {
        assertCaught(SpareDemandEnds.class, new Tampering() {
            @Override
            public List<Message> heard(Message message) {
                return message instanceof Message.Gossip news
                                && news.spareDemand() != null
                                && news.spareDemand().length == 0
                        ? List.of(withoutSpareDemand(news))
                        : List.of(message);
            }
        });
    }

    private static Message withoutSpareDemand(Message.Gossip news) {
        return new Message.Gossip(
                news.cell(),
                news.epoch(),
                news.stamp(),
                news.charterVersion(),
                news.charter(),
                news.fencedCells(),
                news.asOwner(),
                news.asBorrower(),
                news.prices(),
                news.status());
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
                        admit.carried());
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
