package dev.tollgate.audit;

import static dev.tollgate.audit.Fixtures.at;
import static dev.tollgate.model.Lease.State.CANCELLED;
import static dev.tollgate.model.Lease.State.COMPLETED;
import static dev.tollgate.model.Lease.State.EXPIRED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.Exchange;
import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepliesTest {
    private final Story story = new Story();

    @Test
    void overlappingEntitlementsAreCaughtThoughTheHistoryAddsUp() throws IOException {
        twoWholeSitesInTurn(COMPLETED);
        story.held(Op.SUBMIT, "one@a", 0, 10, 30);
        story.held(Op.SUBMIT, "two@a", 20, 30, 30);
        story.ended(Op.COMPLETE, "one@a", 40, 50, COMPLETED);
        assertThat(story.violations())
                .singleElement()
                .asString()
                .startsWith("1: ")
                .contains("entitled to 20000 of a");
    }

    @Test
    void anEntitlementEndsWhenTheCompletionIsSentEvenIfNoReplyComes() throws IOException {
        twoWholeSitesInTurn(COMPLETED);
        story.held(Op.SUBMIT, "one@a", 0, 10, 30);
        story.reply(Op.COMPLETE, "one@a", 15, 5000, Exchange.NO_REPLY, null);
        story.held(Op.SUBMIT, "two@a", 20, 30, 30);
        assertThat(story.violations()).isEmpty();
    }

    @Test
    void anOperatorsCancellationIsNoAlarm() throws IOException {
        twoWholeSitesInTurn(CANCELLED);
        story.held(Op.SUBMIT, "one@a", 0, 10, 30);
        story.held(Op.SUBMIT, "two@a", 20, 30, 30);
        AuditReport report = story.audit(Fixtures.source(story.histories::get));
        assertThat(report.passed()).isTrue();
        assertThat(report.checked().endedByOthers()).isEqualTo(1);
    }

    @Test
    void twoClientsAreComparedOnlyAsFarAsTheirClocksAgree() throws IOException {
        twoWholeSitesInTurn(EXPIRED);
        story.held(Op.SUBMIT, "one@a", 0, 10, 30);
        story.client = "second";
        story.held(Op.SUBMIT, "two@a", 20_000, 20_010, 30);
        assertThat(story.violations()).isEmpty();
        story.skew = Duration.ofSeconds(10);
        assertThat(story.violations()).isEmpty();
        story.skew = Duration.ofSeconds(1);
        assertThat(story.violations()).hasSize(2).anyMatch(what -> what.contains("expired within the remaining_s"));
    }

    @Test
    void aDecisionThatNoHistoryHoldsIsLost() throws IOException {
        story.reply(Op.GET, "q@a", 0, 10, 200, new QueryRecord(Fixtures.rejection("q@a"), null));
        assertThat(story.violations()).containsExactly("2: q@a was answered, but no history holds its decision");
    }

    @Test
    void aDecisionThatChangesIsCaught() throws IOException {
        story.admit("q@a", 1);
        story.reply(Op.GET, "q@a", 0, 10, 200, new QueryRecord(Fixtures.rejection("q@a"), null));
        assertThat(story.violations())
                .containsExactly("2: a get of q@a got a decision that differs from the history's");
    }

    @Test
    void anotherQueryMustNotGetTheDecision() throws IOException {
        story.admit("q@a", 1);
        QueryRecord record =
                new QueryRecord(Fixtures.admission(Fixtures.query("q@a", "a", 1), "a"), new Lease(Lease.State.HELD, 9));
        story.add(new Exchange(Op.SUBMIT, "q@a", Fixtures.query("q@a", "a", 2), "node", 0, 1, 409, record));
        assertThat(story.violations()).isEmpty();
        story.add(new Exchange(Op.SUBMIT, "q@a", Fixtures.query("q@a", "a", 2), "node", 0, 1, 200, record));
        assertThat(story.violations()).containsExactly("2: a submit of q@a got another query's decision");
    }

    @Test
    void aTenantMayComeFromTheIdButNoOtherMay() throws IOException {
        Query sent = Fixtures.query("etl:q@a", "a", 1).withTenant(Query.DEFAULT_TENANT);
        story.admit("east", sent.withTenant("etl"), "a");
        QueryRecord record = new QueryRecord(Fixtures.admission(sent, "a"), new Lease(Lease.State.HELD, 9));
        story.add(new Exchange(Op.SUBMIT, sent.id(), sent, "secured", 0, 1, 200, record));
        story.add(new Exchange(Op.SUBMIT, sent.id(), sent, "open", 0, 1, 409, record));
        assertThat(story.violations()).isEmpty();
        story.add(new Exchange(Op.SUBMIT, sent.id(), sent.withTenant("crm"), "node", 0, 1, 200, record));
        assertThat(story.violations()).containsExactly("2: a submit of etl:q@a got another query's decision");
    }

    @Test
    void aReadMayMissOnlyADecisionThatItOverlaps() throws IOException {
        story.admit("early@a", 1);
        story.admit("late@a", 1);
        story.held(Op.SUBMIT, "late@a", 0, 100, 30);
        story.reply(Op.GET, "early@a", 99, 200, 404, null);
        assertThat(story.violations()).isEmpty();
        story.reply(Op.GET, "early@a", 102, 200, 404, null);
        assertThat(story.violations()).singleElement().asString().startsWith("2: early@a read as undecided");
    }

    @Test
    void aLeaseDoesNotComeBackToLife() throws IOException {
        story.admit("q@a", 1);
        story.release("q@a", COMPLETED);
        story.ended(Op.COMPLETE, "q@a", 0, 10, COMPLETED);
        story.held(Op.RENEW, "q@a", 20, 30, 30);
        story.ended(Op.GET, "q@a", 40, 50, EXPIRED);
        assertThat(story.violations())
                .containsExactly(
                        "3: a get of q@a showed an ending that the history does not hold",
                        "3: q@a read as held after its release, event 3 of cell east");
    }

    @Test
    void aLeaseMayOutliveAnOutageOfItsCell() throws IOException {
        story.admit("q@a", 1);
        story.held(Op.SUBMIT, "q@a", 0, 10, 30);
        story.held(Op.GET, "q@a", 3_600_000, 3_600_010, 29);
        assertThat(story.violations()).isEmpty();
    }

    @Test
    void onlyAnOutageThatCoversTheWholeWaitCounts() throws IOException {
        story.lend("a>b", 1_000_000, 0);
        story.admit("west", Fixtures.query("q@b", "a", 1), "b");
        story.reply(Op.SUBMIT, "q@b", 100, 150, 503, null);
        story.held(Op.SUBMIT, "q@b", 200, 300, 30);
        story.outages.addAll(List.of(
                Outage.ofLink("a>b", at(101), at(900)),
                Outage.ofSite("a", at(0), at(299)),
                Outage.ofLink("b>a", at(0), at(900))));
        assertThat(story.violations()).isEmpty();
        story.outages.add(Outage.ofLink("a>b", at(100), at(300)));
        assertThat(story.violations()).singleElement().asString().startsWith("4: q@b");
    }

    @Test
    void eachSideOfACutAdmitsOnlyOnItsOwnSide() throws IOException {
        story.lend("a", 1000, 0);
        story.outages.add(Outage.ofCut(List.of("a"), at(0), at(900)));
        story.admit("inside@a", 1);
        story.admit("west", Fixtures.query("outside@b", "b", 1), "b");
        story.admit("west", Fixtures.query("across@b", "a", 1), "a");
        List.of("inside@a", "outside@b", "across@b").forEach(id -> story.held(Op.SUBMIT, id, 100, 200, 30));
        assertThat(story.violations()).singleElement().asString().startsWith("4: across@b");
    }

    @Test
    void anOutageThatCouldMatchNothingIsRefused() {
        story.reply(Op.GET, "q@a", 0, 1, 404, null);
        story.outages.add(Outage.ofSite("typo", at(0), at(1)));
        assertThatThrownBy(story::violations).hasMessageContaining("'typo' is not a site");
        story.client = "second";
        story.reply(Op.GET, "q@a", 0, 1, 404, null);
        assertThatThrownBy(story::violations).hasMessageContaining("whose clock");
    }

    private void twoWholeSitesInTurn(Lease.State firstEnding) {
        story.admit("one@a", 10);
        story.release("one@a", firstEnding);
        story.admit("two@a", 10);
    }
}
