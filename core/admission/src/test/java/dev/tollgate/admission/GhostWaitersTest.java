package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One site of 100 cores, and callers that stop asking, hang up, or poll at their own pace. */
class GhostWaitersTest {
    private final OneCell cell =
            new OneCell(new Topology(List.of(new Site("a", "r", 10, 10)), List.of()), LearnedPricing.policy());
    private final Query whole = job("running", 100).withMaxWaitS(600);

    @Test
    void aPlaceInTheLineDoesNotOutliveItsCaller() {
        cell.submit(1, whole, 90);
        cell.at(
                2,
                () -> cell.leader.request(new Request.Submit(whole.withId("ghost"), 1000), unheard -> {}, cell.now()));
        cell.submit(92, whole.withId("live"), 1);
        cell.runUntil(200);
        assertThat(cell.results.get("live").atS()).isLessThan(100);
    }

    @Test
    void norDoesThatOfALongLeaseWhoseCallerHangsUpOnALongRequest() {
        Query ghost = whole.withId("ghost").withLeaseS(3600);
        cell.submit(1, whole, 9);
        ask(2, "open", new Request.Submit(ghost, 300_000, new Request.Asker(7, false)));
        cell.submit(3, whole.withId("live"), 1);
        ask(8, "closed", new Request.Submit(ghost, 0, new Request.Asker(7, true)));
        cell.runUntil(20);
        assertThat(cell.results.get("live").atS()).isLessThan(11);
        assertThat(cell.leader.waiting()).extracting(one -> one.query().id()).containsExactly("ghost");
    }

    @Test
    void oneCallersHangingUpLeavesAnotherItsPlace() {
        Query shared = whole.withId("shared");
        cell.submit(1, whole, 29);
        ask(2, "leaves", new Request.Submit(shared, 300_000, new Request.Asker(7, false)));
        ask(2, "stays", new Request.Submit(shared, 300_000, new Request.Asker(8, false)));
        ask(3, "left", new Request.Submit(shared, 0, new Request.Asker(7, true)));
        cell.runUntil(31);
        assertThat(outcomeOf("stays")).isEqualTo("admit");
    }

    @Test
    void eachRequestForAQueryThatWaitsIsToldSoOnceAndNoOtherIs() {
        ask(1, "fits", new Request.Submit(whole, 300_000, new Request.Asker(1, false)));
        ask(2, "first", new Request.Submit(whole.withId("waiter"), 300_000, new Request.Asker(2, false)));
        ask(3, "again", new Request.Submit(whole.withId("waiter"), 300_000, new Request.Asker(3, false)));
        ask(4, "hasty", new Request.Submit(job("hasty", 100), 300_000, new Request.Asker(4, false)));
        cell.runUntil(10);
        assertThat(cell.toldToWait).containsExactly(2L, 3L);
    }

    @Test
    void roomIsNotHeldForAGhost() {
        cell.submit(1, job("running", 50), 60);
        ask(2, "ghost", new Request.Submit(job("ghost", 80).withMaxWaitS(100), 40_000));
        cell.submit(41, job("whileItAsks", 40), 1);
        cell.submit(47.1, job("afterwards", 40), 1);
        cell.runUntil(50);
        assertThat(outcomeOf("whileItAsks")).isEqualTo("no_capacity");
        assertThat(outcomeOf("afterwards")).isEqualTo("admit");
    }

    @Test
    void aCallerThatComesBackHasItsPlace() {
        cell.submit(1, whole, 99);
        ask(2, "first", new Request.Submit(whole.withId("early").withLeaseS(Query.MAX_LEASE_S), 1000));
        cell.submit(3, whole.withId("later"), 1);
        cell.submit(90, whole.withId("early"), 5);
        cell.runUntil(120);
        assertThat(cell.results.get("early").atS()).isLessThan(101);
        assertThat(cell.results.get("later").atS()).isGreaterThan(105);
    }

    @Test
    void aCallerThatPollsSlowlyKeepsItsTurnBetweenPolls() {
        cell.submit(1, whole, 79);
        ask(2, "first", new Request.Submit(whole.withId("slow").withLeaseS(60), 0));
        cell.submit(3, whole.withId("later"), 1000);
        for (int atS = 32; atS < 100; atS += 30) {
            ask(atS, "poll" + atS, new Request.Get("slow"));
        }
        cell.runUntil(95);
        assertThat(outcomeOf("poll62")).isEqualTo("Pending");
        assertThat(outcomeOf("poll92")).isEqualTo("admit");
    }

    @Test
    void aReadAfterTheEndOfTheWaitGetsTheRoomThatFellFree() {
        cell.submit(1, whole, 14);
        for (String id : List.of("late", "never")) {
            ask(2, "first", new Request.Submit(job(id, 50).withMaxWaitS(20).withLeaseS(60), 1000));
        }
        ask(70, "late", new Request.Get("late"));
        ask(90, "never", new Request.Get("never"));
        cell.runUntil(91);
        assertThat(outcomeOf("late")).isEqualTo("admit");
        assertThat(outcomeOf("never")).isEqualTo("Unknown");
    }

    @Test
    void aGhostThatFindsNoRoomIsRejectedOnTime() {
        cell.submit(1, whole, 24);
        ask(2, "first", new Request.Submit(whole.withId("ghost").withMaxWaitS(20), 1000));
        ask(30, "read", new Request.Get("ghost"));
        cell.runUntil(31);
        assertThat(outcomeOf("read")).isEqualTo("no_capacity");
    }

    @Test
    void aCallerThatRepeatsItsRenewalKeepsItsTurn() {
        cell.submit(1, whole, 19);
        ask(2, "first", new Request.Submit(whole.withId("renewed"), 1000));
        cell.submit(3, whole.withId("later"), 1000);
        for (int atS = 4; atS <= 22; atS++) {
            ask(atS, "renewal" + atS, new Request.Renew("renewed"));
        }
        cell.runUntil(23);
        assertThat(outcomeOf("renewal18")).isEqualTo("Pending");
        assertThat(outcomeOf("renewal22")).isEqualTo("admit");
    }

    @Test
    void aRenewalBringsBackAQueryThatWasPassedOver() {
        cell.submit(1, whole, 14);
        ask(2, "first", new Request.Submit(whole.withId("renewed"), 1000));
        ask(30, "back", new Request.Renew("renewed"));
        ask(31, "again", new Request.Renew("renewed"));
        cell.runUntil(32);
        assertThat(outcomeOf("again")).isEqualTo("admit");
    }

    @Test
    void explainingAnAbandonedQueryDoesNotAdmitIt() {
        cell.submit(1, whole, 14);
        ask(2, "first", new Request.Submit(whole.withId("gone").withMaxWaitS(20).withLeaseS(60), 1000));
        ask(40, "explain", new Request.Get("gone", true));
        cell.runUntil(42);
        assertThat(outcomeOf("explain")).isNotEqualTo("admit");
    }

    @Test
    void anOnlookerKeepsNoPlaceForAGhost() {
        cell.submit(1, whole, 19);
        ask(2, "first", new Request.Submit(whole.withId("gone"), 1000));
        cell.submit(3, whole.withId("live"), 1000);
        for (int atS = 4; atS <= 22; atS++) {
            ask(atS, "gone", new Request.Get("gone", true));
        }
        ask(22, "seen", new Request.Get("live", true));
        cell.runUntil(23);
        assertThat(outcomeOf("gone")).isEqualTo("Pending");
        assertThat(outcomeOf("seen")).isEqualTo("admit");
    }

    @Test
    void oneLongPauseIsForgottenOnceTheCallerPollsFast() {
        cell.submit(1, whole, 109);
        ask(2, "first", new Request.Submit(whole.withId("gone").withLeaseS(60), 0));
        cell.submit(3, whole.withId("live"), 1);
        for (int atS = 32; atS <= 100; atS++) {
            ask(atS, "poll", new Request.Get("gone"));
        }
        cell.runUntil(115);
        assertThat(cell.results.get("live").atS()).isLessThan(111);
    }

    @Test
    void aPollOfThreeRequestsKeepsItsTurnBetweenPolls() {
        cell.submit(1, whole, 89);
        ask(2, "first", new Request.Submit(whole.withId("slow").withLeaseS(60), 0));
        cell.submit(3, whole.withId("later"), 1000);
        for (int atS = 32; atS < 100; atS += 30) {
            for (int request = 0; request < 3; request++) {
                ask(atS + request * 0.1, "poll" + atS, new Request.Get("slow"));
            }
        }
        cell.runUntil(95);
        assertThat(outcomeOf("poll92")).isEqualTo("admit");
    }

    /** Another tenant has a turn every second, until the last 10 cores are taken from 60 s to 70 s. */
    @Test
    void aGhostSavesUpNoTurnsForItsTenant() {
        cell.submit(1, job("held", 90).withTenant("hog"), 1000);
        ask(2, "first", new Request.Submit(job("ghost", 20).withTenant("hog").withMaxWaitS(600), 0));
        for (int turn = 0; turn < 40; turn++) {
            cell.submit(10, job("turn" + turn, 10).withMaxWaitS(600), 1);
        }
        cell.submit(60, job("last", 10), 10);
        cell.submit(61, job("more", 10).withTenant("hog").withMaxWaitS(600), 5);
        cell.submit(62, job("newcomer", 10).withTenant("newcomer").withMaxWaitS(600), 5);
        cell.runUntil(90);
        assertThat(cell.results.get("newcomer").atS())
                .isLessThan(cell.results.get("more").atS());
    }

    private void ask(double atS, String name, Request request) {
        cell.at(
                atS,
                () -> cell.leader.request(
                        request, answer -> cell.results.put(name, new OneCell.Result(answer, atS)), cell.now()));
    }

    private String outcomeOf(String name) {
        return cell.results.get(name).outcome();
    }

    private static Query job(String id, int cores) {
        return Query.of(id, 60, List.of(Input.of(List.of("a"), 0, cores)));
    }
}
