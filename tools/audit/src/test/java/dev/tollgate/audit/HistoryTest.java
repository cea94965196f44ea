package dev.tollgate.audit;

import static dev.tollgate.audit.Story.ANY_TIME;
import static dev.tollgate.model.Lease.State.COMPLETED;
import static dev.tollgate.model.Lease.State.EXPIRED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Amendment;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Event;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.Lease;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryTest {
    private final Story story = new Story();

    @Test
    void aLoanCountsAgainstItsOwnerAndLimitsItsBorrower() throws IOException {
        story.lend("a", 4000, 0);
        story.admit("own@a", 6);
        story.admit("west", Fixtures.query("borrowed@b", "a", 4), "a");
        assertThat(story.violations()).isEmpty();
        story.admit("more@a", 1);
        story.admit("west", Fixtures.query("more@b", "a", 1), "a");
        assertThat(story.violations())
                .containsExactly(
                        "1: cell east, event 4: it reserves 7000 of a, but has only 6000 that is not lent",
                        "1: cell west, event 4: it reserves 5000 of a, but has only 4000 on loan");
    }

    @Test
    void aReplacementCompletesTheOldQueryAndEndsItsHoldersEntitlement() throws IOException {
        story.admit("old@a", 8);
        story.held(Exchange.Op.SUBMIT, "old@a", 0, 10, 30);
        story.release("old@a", Lease.State.COMPLETED);
        story.admit("east", Fixtures.query("new@a", "a", 1).withReplaces("old@a"), "a");
        story.held(Exchange.Op.SUBMIT, "new@a", 1000, 1010, 30);
        story.admit("other@a", 8);
        story.held(Exchange.Op.SUBMIT, "other@a", 2000, 2010, 30);
        assertThat(story.violations()).isEmpty();
        story.admit("east", Fixtures.query("twice@a", "a", 1).withReplaces("old@a"), "a");
        assertThat(story.violations()).singleElement().asString().contains("but does not complete it");
    }

    @Test
    void aLoanMayLapseOnlyOnceItsHoldersPromisesHaveRunOut() throws IOException {
        story.lend("a", 8000, 0);
        story.admit("west", Fixtures.query("borrowed@b", "a", 8), "a");
        story.held(Exchange.Op.SUBMIT, "borrowed@b", 0, 10, 30);
        story.event("east", seq -> new Event.Loan(seq, ANY_TIME, "a", "east", "west", 8000, 8000, 1L));
        story.admit("own@a", 8);
        story.held(Exchange.Op.SUBMIT, "own@a", 31_000, 31_010, 30);
        story.held(Exchange.Op.GET, "borrowed@b", 32_000, 32_010, 0);
        assertThat(story.violations()).isEmpty();
        story.held(Exchange.Op.RENEW, "borrowed@b", 33_000, 33_010, 30);
        assertThat(story.violations()).singleElement().asString().contains("were entitled to 16000 of a");
    }

    @Test
    void aBorrowerEndsItsLeasesBeforeItLogsALapse() throws IOException {
        story.lend("a", 8000, 0);
        story.admit("west", Fixtures.query("borrowed@b", "a", 8), "a");
        Fixtures.CELLS.forEach(
                cell -> story.event(cell, seq -> new Event.Loan(seq, ANY_TIME, "a", "east", "west", 8000, 8000, 1L)));
        assertThat(story.violations()).singleElement().asString().contains("but has only 0 on loan");
    }

    @Test
    void anOwnerTakesALoanBackUnaskedOnlyFromAFencedCell() throws IOException {
        story.lend("a", 4000, 0);
        story.loan("east", "a", 4000, 4000);
        assertThat(story.violations()).singleElement().asString().contains("as returned");
        story.histories.get("east").remove(2);
        story.event("east", seq -> new Event.Fence(seq, ANY_TIME, "west"));
        story.loan("east", "a", 4000, 4000);
        assertThat(story.violations()).isEmpty();
    }

    @Test
    void aLoanMadeWhileTheHistoriesAreReadIsNoAlarm() throws IOException {
        EventSource busy = Fixtures.source(cell -> {
            if (cell.equals("west") && story.histories.get(cell).size() == 1) {
                story.lend("a", 4000, 0);
            }
            return List.copyOf(story.histories.get(cell));
        });
        assertThat(story.audit(busy).passed()).isTrue();
    }

    @Test
    void aHistoryThatNeverStopsGrowingIsReadToItsHorizon() throws IOException {
        AuditReport report = story.audit(new EventSource() {
            @Override
            public List<String> cells() {
                return List.of("east");
            }

            @Override
            public List<Event> page(String cell, long after) {
                story.admit("q" + after + "@a", 0);
                return List.of(story.histories.get(cell).get((int) after));
            }

            @Override
            public long horizon(String cell) {
                return 50;
            }
        });
        assertThat(report.checked().events()).isEqualTo(50);
    }

    @Test
    void aLowerCapacityCountsOnlyOnceItIsInForce() throws IOException {
        story.admit("big@a", 8);
        story.event(
                "east",
                seq -> new Event.Amend(seq, ANY_TIME, Fixtures.charter(10).amend(Fixtures.topology(5))));
        assertThat(story.violations()).isEmpty();
        story.event("east", seq -> new Event.Capacity(seq, ANY_TIME, "a", 5000));
        assertThat(story.violations()).singleElement().asString().contains("reserves 8000 of a, but has only 5000");
    }

    @Test
    void aSecondReleaseOrDecisionIsCaught() throws IOException {
        story.admit("q@a", 1);
        story.release("q@a", COMPLETED);
        story.release("q@a", EXPIRED);
        story.event("west", seq -> new Event.Reject(seq, ANY_TIME, "q@a", null, Fixtures.rejection("q@a")));
        assertThat(story.violations())
                .containsExactly(
                        "3: cell east, event 4: q@a is released a second time, or was never admitted",
                        "2: cell west, event 2: q@a is decided away from its home",
                        "2: q@a has 2 decisions in the histories");
    }

    @Test
    void aGapInTheHistoryIsCaught() throws IOException {
        story.event("east", seq -> new Event.Fence(seq + 1, ANY_TIME, "west"));
        assertThat(story.violations()).containsExactly("2: cell east, event 3: event 2 should stand here");
    }

    @Test
    void anUnreadableCellIsAGapAndNotAViolation() throws IOException {
        story.admit("west", Fixtures.query("q@b", "b", 1), "b");
        story.held(Op.SUBMIT, "q@b", 0, 10, 30);
        EventSource all = Fixtures.source(story.histories::get);
        AuditReport report = story.audit(new EventSource() {
            @Override
            public List<String> cells() {
                return Fixtures.CELLS;
            }

            @Override
            public List<Event> page(String cell, long after) throws IOException {
                if (cell.equals("west")) {
                    throw new IOException("No leader.");
                }
                return all.page(cell, after);
            }
        });
        assertThat(report.violations()).isZero();
        assertThat(report.passed()).isFalse();
        assertThat(report.gaps()).singleElement().asString().contains("west", "No leader.");
    }

    @Test
    void aMovedSiteHasAnAccountUnderEachOwnerAndOneCapacity() throws IOException {
        story.admit("before@a", 6);
        story.held(Exchange.Op.SUBMIT, "before@a", 0, 10, 30);
        ClusterConfig moved = new Amendment(Fixtures.charter(10), List.of())
                .assign("west", new Assignment(false, List.of("a"), List.of(), null, null));
        Fixtures.CELLS.forEach(cell -> story.event(cell, seq -> new Event.Amend(seq, ANY_TIME, moved)));
        story.event("west", seq -> new Event.Capacity(seq, ANY_TIME, "a", 10_000));
        story.admit("west", Fixtures.query("after@a:1", "a", 4), "a");
        story.held(Exchange.Op.SUBMIT, "after@a:1", 1000, 1010, 30);
        assertThat(story.violations()).isEmpty();

        story.admit("west", Fixtures.query("heir@a:1", "a", 1), "a");
        story.held(Exchange.Op.SUBMIT, "heir@a:1", 2000, 2010, 30);
        assertThat(story.violations()).singleElement().asString().contains("entitled to 11000 of a");
        story.admit("former@a", 1);
        story.admit("west", Fixtures.query("away@a", "b", 1), "b");
        assertThat(story.violations())
                .anyMatch(found -> found.contains("cell east") && found.contains("but has only 0"))
                .anyMatch(found -> found.contains("away@a is decided away from its home"));
    }
}
