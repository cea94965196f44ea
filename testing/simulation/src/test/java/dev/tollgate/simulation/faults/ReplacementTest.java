package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Reasons;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Running queries of the cell na are told what is down, and move. Each site has 320 cores. */
class ReplacementTest {
    private final Stage stage = new Stage(3, 1);

    @ParameterizedTest
    @CsvSource({
        "na1, 300, na1, 320", // grows on a site that has no room for both
        "na1, 300, na1, 30",
        "eu1, 300, eu1, 320", // likewise on a loan
        "eu1, 300, eu1, 30",
        "eu1, 300, ap1, 300"
    })
    void theNewQueryTakesOverTheRoom(String from, int before, String to, int after) {
        submit(pinned("old@na0", from, before));
        assertThat(submit(pinned("new@na0", to, after).withReplaces("old@na0")).mayRun())
                .isTrue();
        assertThat(read("old@na0").lease().state()).isEqualTo(Lease.State.COMPLETED);
        assertThat(stage.reserved(from)).as("until the holder has left it").isGreaterThanOrEqualTo(before * 1000L);
        ask(new Request.Complete("old@na0", null));
        assertThat(stage.reserved(to)).isEqualTo(after * 1000L);
        assertThat(stage.reserved(from)).isEqualTo(from.equals(to) ? after * 1000L : 0);
        stage.checkRecovery();
    }

    @Test
    void aRefusalLeavesTheOldOneHeld() {
        submit(pinned("old@na0", "eu1", 200));
        submit(pinned("other@na0", "eu1", 100));
        assertThat(reason(submit(pinned("new@na0", "eu1", 221).withReplaces("old@na0"))))
                .isEqualTo(Reasons.NO_CAPACITY);
        assertThat(read("old@na0").mayRun()).isTrue();
        assertThat(stage.reserved("eu1")).isEqualTo(300_000);
    }

    @Test
    void roomAtASiteThatHasJustLostItsCoresIsNotTakenOver() {
        submit(pinned("old@na0", "eu1", 200));
        stage.world.setHealthyMillicores(stage.estate.siteIndex("eu1"), 100_000);
        assertThat(submit(pinned("same@na0", "eu1", 200).withReplaces("old@na0"))
                        .mayRun())
                .isFalse();
        assertThat(submit(pinned("less@na0", "eu1", 100).withReplaces("old@na0"))
                        .mayRun())
                .isTrue();
    }

    @Test
    void ofTwoReplacementsOneIsAdmitted() {
        submit(pinned("old@na0", "na1", 10));
        stage.submit(pinned("a@na0", "na1", 20).withReplaces("old@na0"));
        stage.submit(pinned("b@na0", "na1", 20).withReplaces("old@na0"));
        stage.runFor(3);
        assertThat(read("a@na0").mayRun()).isTrue();
        assertThat(reason(read("b@na0"))).isEqualTo(Reasons.NOT_HELD);
    }

    @Test
    void aQueryOfAnotherTenantOrHomeCannotBeReplaced() {
        submit(pinned("old@na0", "na1", 10));
        Query next = pinned("new@na0", "na1", 10);
        for (Query wrong : List.of(next.withReplaces("old@na0").withTenant("other"), next.withReplaces("old@eu0"))) {
            assertThat(ask(new Request.Submit(wrong, 10_000)))
                    .isInstanceOfSatisfying(
                            Answer.Invalid.class, no -> assertThat(no.field()).isEqualTo("replaces"));
        }
        assertThat(read("old@na0").mayRun()).isTrue();
    }

    @Test
    void aRenewalNamesWhatIsDownAndTheHolderMovesAway() {
        Input input = new Input("", List.of("eu2"), 1, 8, 0, false, null, List.of("eu2", "eu3"));
        Query far = Query.builder("old@na0", 8, List.of(input))
                .value(1e9)
                .computeSites(List.of("eu3"))
                .build();
        assertThat(submit(far).lease().down()).isEmpty();
        int eu2 = stage.estate.siteIndex("eu2");
        int eu3 = stage.estate.siteIndex("eu3");
        stage.world.network().setCut(eu2, eu3, true);
        assertThat(downAfterAWhile()).containsExactly("eu2>eu3");
        stage.world.network().heal();
        assertThat(downAfterAWhile()).isEmpty();
        stage.world.setHealthyMillicores(eu3, 0);
        assertThat(downAfterAWhile()).containsExactly("eu3");
        stage.world.setSiteDown(eu3, true);
        assertThat(downAfterAWhile()).containsExactly("eu2>eu3", "eu3");

        assertThat(submit(pinned("new@na0", "eu2", 8).withReplaces("old@na0")).mayRun())
                .isTrue();
        ask(new Request.Complete("old@na0", null));
        assertThat(stage.reserved("eu3")).isZero();
    }

    private List<String> downAfterAWhile() {
        stage.runFor(2);
        return ((Answer.Recorded) ask(new Request.Renew("old@na0")))
                .record()
                .lease()
                .down();
    }

    private static Query pinned(String id, String site, double cores) {
        Input input = new Input("", List.of(site), 0, cores, 0, false, null, List.of(site));
        return Query.of(id, 8, List.of(input)).withValue(1e9);
    }

    private static String reason(QueryRecord record) {
        return ((Decision.Rejection) record.decision()).reason();
    }

    private QueryRecord submit(Query query) {
        return ((Answer.Recorded) ask(new Request.Submit(query, 10_000))).record();
    }

    private QueryRecord read(String id) {
        return ((Answer.Recorded) ask(new Request.Get(id))).record();
    }

    private Answer ask(Request request) {
        List<Answer> answers = new ArrayList<>();
        stage.world.group(0).leader().request(request, answers::add);
        stage.runFor(3);
        return answers.get(0);
    }
}
