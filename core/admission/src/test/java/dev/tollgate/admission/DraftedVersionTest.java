package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.requests.DraftedVersion;
import dev.tollgate.admission.requests.Screening;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Edits of the topology that another thread has worked out for the leader. */
class DraftedVersionTest {
    private final OneCell cell = new OneCell(withSites("a"), LearnedPricing.policy());
    private double nowS;

    @Test
    void theLeaderAndTheLedgerTakeTheDraftsEstate() {
        Request edit = new Request.Amend(withSites("a", "b"), 1);
        DraftedVersion draft = draft(edit);

        assertThat(ask(edit, draft)).isInstanceOf(Answer.Synced.class);

        assertThat(cell.ledger().estate()).isSameAs(draft.next());
    }

    @Test
    void aDraftThatAnotherEditHasOvertakenIsCheckedAgain() {
        Request dropsB = new Request.Amend(withSites("a", "c"), 2);
        DraftedVersion overtaken = draft(dropsB);
        Request addsB = new Request.Amend(withSites("a", "b"), 1);
        ask(addsB, draft(addsB));

        assertThat(ask(dropsB, overtaken))
                .isInstanceOfSatisfying(
                        Answer.Invalid.class,
                        refusal -> assertThat(refusal.problem()).contains("leaves out 'b'"));
        assertThat(cell.ledger().estate().topology()).isEqualTo(withSites("a", "b"));
    }

    @Test
    void aDraftsFaultIsTheAnswer() {
        Request edit = new Request.Amend(withSites("b"), 1);
        DraftedVersion draft = draft(edit);

        assertThat(ask(edit, draft)).isNotNull().isSameAs(draft.fault());
    }

    private DraftedVersion draft(Request edit) {
        return DraftedVersion.of(edit, cell.ledger(), config -> config);
    }

    private Answer ask(Request edit, DraftedVersion draft) {
        List<Answer> answers = new ArrayList<>();
        cell.at(nowS, () -> cell.leader.request(edit, Screening.of(draft), answers::add, cell.now()));
        cell.runUntil(++nowS);
        return answers.get(0);
    }

    private static Topology withSites(String... names) {
        return new Topology(
                Stream.of(names).map(name -> new Site(name, "r", 1, 100)).toList(), List.of());
    }
}
