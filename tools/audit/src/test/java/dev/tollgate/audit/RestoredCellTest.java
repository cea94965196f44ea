package dev.tollgate.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Amendment;
import dev.tollgate.model.ArchivedCell;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Event;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.Lease;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestoredCellTest {
    private static final int LEASES_END_IN_S = 30;

    private final Story story = new Story();

    @Test
    void decisionsAndEndingsAfterTheLastUploadAreCountedAsLost() throws IOException {
        story.admit("open@a", 1);
        story.held(Exchange.Op.SUBMIT, "open@a", 0, 10, 30);
        story.ended(Exchange.Op.COMPLETE, "open@a", 100, 110, Lease.State.COMPLETED);
        answerWithoutHistory("late@a", 1, 200);
        assertThat(story.violations()).hasSize(2);

        restoreEast();

        AuditReport report = story.audit(Fixtures.source(story.histories::get));
        assertThat(report.passed()).isTrue();
        assertThat(report.checked().stillHeld()).isZero();
        assertThat(report.checked().lostInRestores()).isOne();
    }

    @Test
    void aLostIdThatIsDecidedAnewIsCaught() throws IOException {
        answerWithoutHistory("late@a", 1, 0);
        answerWithoutHistory("late@a", 2, 9000);
        restoreEast();

        assertThat(story.violations()).containsExactly("2: a submit of late@a got a second decision");
    }

    @Test
    void aDecisionThatIsMissingFromTheMiddleOfTheArchiveIsCaught() throws IOException {
        answerWithoutHistory("early@a", 1, 0);
        story.reply(Exchange.Op.GET, "later@a", 1000, 1010, 404, null);
        story.admit("later@a", 1);
        restoreEast();

        assertThat(story.violations()).singleElement().asString().startsWith("2: later@a read as undecided");
    }

    @Test
    void anArchivedEndingThatChangesIsCaught() throws IOException {
        story.admit("done@a", 1);
        story.release("done@a", Lease.State.COMPLETED);
        restoreEast();
        story.ended(Exchange.Op.GET, "done@a", 9000, 9010, Lease.State.EXPIRED);

        assertThat(story.violations()).singleElement().asString().contains("an ending that the history does not hold");
    }

    @ParameterizedTest
    @ValueSource(strings = {"open@a", "late@a"})
    void aRenewalOfAnEndedLeaseIsCaughtThoughTheReleaseIsLost(String id) throws IOException {
        restoreWithAnOpenAndALateLease();
        story.ended(Exchange.Op.RENEW, id, 1000, 1010, Lease.State.EXPIRED);

        assertThat(story.violations())
                .containsExactly("3: a renew of " + id + " succeeded although the lease had ended");
    }

    @ParameterizedTest
    @ValueSource(strings = {"open@a", "late@a"})
    void aCompletionThatLeavesTheLeaseHeldIsCaught(String id) throws IOException {
        restoreWithAnOpenAndALateLease();
        story.held(Exchange.Op.COMPLETE, id, 1000, 1010, 20);

        assertThat(story.violations()).containsExactly("3: a complete of " + id + " left the lease held");
    }

    @ParameterizedTest
    @ValueSource(strings = {"open@a", "late@a"})
    void mayRunWithoutPromisedTimeIsCaught(String id) throws IOException {
        restoreWithAnOpenAndALateLease();
        QueryRecord spent =
                new QueryRecord(Fixtures.admission(Fixtures.query(id, "a", 1), "a"), new Lease(Lease.State.HELD, 0));
        story.add(new Exchange(Exchange.Op.GET, id, null, "node", 1_000_000, 1_010_000, 200, spent, true, null));

        assertThat(story.violations()).containsExactly("1: a get of " + id + " said may_run, but promised no time");
    }

    @Test
    void anOpenLeaseMayShowAsHeldDuringTheRestoresWaitButNotForEver() throws IOException {
        restoreWithAnOpenAndALateLease();
        int allowedS = (int) (leaseAllowanceS() + Audit.expiryAllowanceS(LEASES_END_IN_S));
        showOpenLeaseHeld(1, allowedS, 0);
        assertThat(story.violations()).isEmpty();

        showOpenLeaseHeld(allowedS, allowedS + 5, 0);

        assertThat(story.violations()).singleElement().asString().startsWith("3: open@a is still held");
    }

    @Test
    void theRestoresWaitDoesNotExcuseANeglectedLeaseThatIsStillPromisedTime() throws IOException {
        restoreWithAnOpenAndALateLease();
        showOpenLeaseHeld(1, (int) leaseAllowanceS() + 5, 1);

        assertThat(story.violations()).singleElement().asString().startsWith("3: open@a is still held");
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 1"})
    void theRestoresWaitIsNoRunPastMaxRunSUnlessTimeIsPromised(double remainingS, int violations) throws IOException {
        Topology plain = Fixtures.topology(10);
        List<TenantLimit> limits = List.of(TenantLimit.named("*").maxRunS(2.0).build());
        ClusterConfig limited = ClusterConfig.found(
                new Topology(plain.sites(), plain.links(), limits),
                Fixtures.charter(10).cells());
        story.histories.values().forEach(history -> history.set(0, new Event.Amend(1, Story.ANY_TIME, limited)));
        story.admit("open@a", 1);
        story.held(Exchange.Op.SUBMIT, "open@a", 0, 10, 1);
        restoreEast();
        showOpenLeaseHeld(1, LEASES_END_IN_S, remainingS);

        assertThat(story.violations()).hasSize(violations).allMatch(found -> found.contains("past its max_run_s"));
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 1"})
    void anArchiveDoesNotKnowWhoResumedALeaseButWhoeverPromisesTimeMust(double remainingS, int violations)
            throws IOException {
        restoreWithAnOpenAndALateLease();
        story.resumed(Exchange.Op.RENEW, "open@a", 1000, 1010, "second", 29.3);
        showOpenLeaseHeld(5, 6, remainingS);

        assertThat(story.violations()).hasSize(violations).allMatch(found -> found.contains("held by its submitter"));
    }

    @ParameterizedTest
    @CsvSource({"100, 404, 0", "9000, 410, 0", "9000, 404, 1"})
    void aLostIdThatReadsAsUndecidedAfterItsAnswerIsCaught(long atMs, int status, int violations) throws IOException {
        restoreWithAnOpenAndALateLease();
        story.reply(Exchange.Op.GET, "late@a", atMs, atMs + 10, status, null);

        assertThat(story.violations()).hasSize(violations).allMatch(found -> found.startsWith("2: a get of late@a"));
    }

    private static double leaseAllowanceS() {
        return Audit.expiryAllowanceS(Fixtures.query("open@a", "a", 1).leaseS());
    }

    private void showOpenLeaseHeld(int fromS, int untilS, double remainingS) {
        for (long second = fromS; second < untilS; second++) {
            story.held(Exchange.Op.GET, "open@a", second * 1000, second * 1000 + 10, remainingS);
        }
    }

    /** The archive has the admission of open@a, and nothing of late@a. */
    private void restoreWithAnOpenAndALateLease() {
        story.admit("open@a", 1);
        story.held(Exchange.Op.SUBMIT, "open@a", 0, 10, 30);
        answerWithoutHistory("late@a", 1, 200);
        restoreEast();
    }

    private void answerWithoutHistory(String id, int cores, long atMs) {
        story.admit(id, cores);
        story.held(Exchange.Op.SUBMIT, id, atMs, atMs + 10, 30);
        story.histories.get("east").remove(story.histories.get("east").size() - 1);
    }

    private void restoreEast() {
        ArchivedCell archive =
                ArchivedCell.of("east", 1, 0, story.histories.get("east").size());
        ClusterConfig restored = new Amendment(Fixtures.charter(10), List.of("east"))
                .assign("east-2", new Assignment(true, List.of("a"), List.of(), null, LEASES_END_IN_S, archive));
        story.event("west", seq -> new Event.Amend(seq, Story.ANY_TIME, restored));
    }
}
