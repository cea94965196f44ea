package dev.tollgate.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Json;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Lease;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Planted faults in which a replacement or a resume ends a promise whose holder has not heard, beside sound twins. */
class SupersededPromisesTest {
    private final Story story = new Story();

    @BeforeEach
    void promiseTheWholeSiteFor30Seconds() {
        story.admit("east", Fixtures.query("old@a", "a", 10).withLabels(Map.of(Holder.LABEL, "first")), "a");
        story.held(Op.SUBMIT, "old@a", 0, 10, 30);
    }

    @ParameterizedTest
    @EnumSource(names = {"RENEW", "COMPLETE"})
    void aRequestAboutAReplacementThatGetsNoAnswerDoesNotEndTheOldPromise(Op op) throws IOException {
        replaceAndGiveTheRoomAwayAt(2000);
        story.reply(op, "new@a", 1000, 1500, Exchange.NO_REPLY, null);
        assertThat(story.violations()).singleElement().asString().contains("entitled to 20000 of a");
    }

    @ParameterizedTest
    @CsvSource({"1900, 0", "2100, 1"})
    void theOldPromiseLastsUntilTheAnswerAboutItsReplacementArrives(long answered, int violations) throws IOException {
        replaceAndGiveTheRoomAwayAt(2000);
        story.held(Op.RENEW, "new@a", 1000, answered, 30);
        assertThat(story.violations()).hasSize(violations);
    }

    @Test
    void aResumeThatDoesNotWaitOutTheFirstHoldersPromiseIsCaught() throws IOException {
        story.resumed(Op.RENEW, "old@a", 1000, 1010, "second", 0);
        assertThat(story.violations())
                .containsExactly("1: old@a let second start while an earlier holder was still promised time");
    }

    @Test
    void aNewHolderMayStartOnceTheFirstPromiseHasRunOut() throws IOException {
        story.resumed(Op.RENEW, "old@a", 1000, 1010, "second", 29.3);
        story.resumed(Op.RENEW, "old@a", 30_400, 30_410, "second", 0);
        assertThat(story.violations()).isEmpty();
    }

    @Test
    void anEarlierHoldersEndingLeavesTheLeaseHeldAndLetsTheNewOneStart() throws IOException {
        story.resumed(Op.RENEW, "old@a", 1000, 1010, "second", 29.3);
        story.leftHeld(Op.CANCEL, "old@a", 2000, "first", "second", 0);
        story.resumed(Op.RENEW, "old@a", 3000, 3010, "second", 0);
        assertThat(story.violations()).isEmpty();
    }

    @Test
    void aNewHoldersEndingDuringItsWaitLeavesTheLeaseHeld() throws IOException {
        story.resumed(Op.RENEW, "old@a", 1000, 1010, "second", 29.3);
        story.leftHeld(Op.CANCEL, "old@a", 2000, "second", "second", 28.3);
        assertThat(story.violations()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"COMPLETE", "CANCEL"})
    void aNewHoldersEndingThatIsIgnoredAfterItsWaitIsCaught(Op op) throws IOException {
        story.resumed(Op.RENEW, "old@a", 1000, 1010, "second", 29.3);
        story.leftHeld(op, "old@a", 31_000, "second", "second", 0);
        assertThat(story.violations()).singleElement().asString().endsWith("of old@a left the lease held");
    }

    @ParameterizedTest
    @CsvSource({"2000, 28.3", "31000, 0"})
    void aNamelessEndingThatIsIgnoredAfterAResumeIsCaught(long atMs, double waitS) throws IOException {
        story.resumed(Op.RENEW, "old@a", 1000, 1010, "second", 29.3);
        story.leftHeld(Op.CANCEL, "old@a", atMs, null, "second", waitS);
        assertThat(story.violations()).containsExactly("3: a cancel of old@a left the lease held");
    }

    @ParameterizedTest
    @CsvSource({"first, 1", "third, 1", "stranger, 1", "second, 0"})
    void aThirdHolderWaitsForTheSecondWhoeverElseHasStopped(String stopped, int violations) throws IOException {
        handOverToTheSecond();
        story.resumed(Op.RENEW, "old@a", 4000, 4010, "third", 29);
        story.leftHeld(Op.COMPLETE, "old@a", 5000, stopped, "third", 28);
        story.resumed(Op.RENEW, "old@a", 6000, 6010, "third", 0);
        assertThat(story.violations()).hasSize(violations).allMatch(found -> found.contains("let third start"));
    }

    @Test
    void theFirstHoldersEndingInAnotherRecordDoesNotSpeakForTheSecond() throws IOException {
        story.resumed(Op.RENEW, "old@a", 3000, 3010, "second", 0);
        story.resumed(Op.RENEW, "old@a", 4000, 4010, "third", 0);
        story.client = "another";
        story.leftHeld(Op.COMPLETE, "old@a", 99_000, "first", "second", 0);
        assertThat(story.violations()).singleElement().asString().contains("let third start");
    }

    @ParameterizedTest
    @CsvSource({"4005, 0", "4011, 1"})
    void aReplyMayNameAnEarlierHolderOnlyIfItOverlapsTheResume(long sent, int violations) throws IOException {
        handOverToTheSecond();
        story.resumed(Op.RENEW, "old@a", 4000, 4010, "third", 29);
        story.resumed(Op.GET, "old@a", sent, 5000, "second", 1);
        assertThat(story.violations()).hasSize(violations).allMatch(found -> found.contains("a later holder"));
    }

    @Test
    void aReplyThatForgetsAResumeIsCaught() throws IOException {
        handOverToTheSecond();
        story.held(Op.GET, "old@a", 4000, 4010, 20);
        assertThat(story.violations()).singleElement().asString().contains("held by its submitter");
    }

    @Test
    void aHolderMayResumeAgainUnderItsOldName() throws IOException {
        handOverToTheSecond();
        story.resumed(Op.RENEW, "old@a", 4000, 4010, "third", 29);
        for (int sentUs : new int[] {900_000, 4_500_000}) {
            String line = """
                    {"op": "resume", "holder": "second", "id": "old@a", "node": "n", "sent_us": %d, "answered_us": %d, "status": 0}
                    """.formatted(sentUs, sentUs);
            story.add(Json.parseReply(line.getBytes(StandardCharsets.UTF_8), Exchange.class));
        }
        story.resumed(Op.RENEW, "old@a", 5000, 5010, "second", 29);
        assertThat(story.violations()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"CANCEL, CANCELLED", "COMPLETE, COMPLETED"})
    void anotherCallersEndingThatHandsOnANamedHoldersRoomIsCaught(Op op, Lease.State state) throws IOException {
        endWithNoNameAndGiveTheRoomAwayAt(op, state, 2000);
        assertThat(story.violations()).singleElement().asString().contains("entitled to 20000 of a");
    }

    @ParameterizedTest
    @CsvSource({"1900, 0", "2100, 1"})
    void theRoomMayGoOnceItsHolderHasSaidThatItHasStopped(long sent, int violations) throws IOException {
        endWithNoNameAndGiveTheRoomAwayAt(Op.CANCEL, Lease.State.CANCELLED, 2000);
        story.add(new Exchange(Op.COMPLETE, "old@a", null, "node", sent * 1000, 3_000_000, Exchange.NO_REPLY, null)
                .withHolder("first"));
        assertThat(story.violations()).hasSize(violations);
    }

    @Test
    void theRoomMayGoOnceItsHoldersTimeHasRunOut() throws IOException {
        endWithNoNameAndGiveTheRoomAwayAt(Op.CANCEL, Lease.State.CANCELLED, 30_100);
        assertThat(story.violations()).isEmpty();
    }

    private void endWithNoNameAndGiveTheRoomAwayAt(Op op, Lease.State state, long answered) {
        story.release("old@a", state);
        story.ended(op, "old@a", 1000, 1010, state);
        story.admit("other@a", 10);
        story.held(Op.SUBMIT, "other@a", answered - 10, answered, 30);
    }

    private void handOverToTheSecond() {
        story.resumed(Op.RENEW, "old@a", 1000, 1010, "second", 29.3);
        story.leftHeld(Op.COMPLETE, "old@a", 2000, "first", "second", 0);
        story.resumed(Op.RENEW, "old@a", 3000, 3010, "second", 0);
    }

    private void replaceAndGiveTheRoomAwayAt(long answered) {
        story.release("old@a", Lease.State.COMPLETED);
        story.admit("east", Fixtures.query("new@a", "a", 0).withReplaces("old@a"), "a");
        story.reply(Op.SUBMIT, "new@a", 20, 30, 202, null);
        story.admit("other@a", 10);
        story.held(Op.SUBMIT, "other@a", answered - 10, answered, 30);
    }
}
