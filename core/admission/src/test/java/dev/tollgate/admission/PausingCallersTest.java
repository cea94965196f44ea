package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryFilter;
import dev.tollgate.model.QueryList;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each query needs the whole site, and the caller of the one that waits is not always asking. */
class PausingCallersTest {
    private final OneCell cell =
            new OneCell(new Topology(List.of(new Site("a", "r", 10, 10)), List.of()), LearnedPricing.policy());
    private final Query whole =
            Query.of("running", 60, List.of(Input.of(List.of("a"), 0, 100))).withMaxWaitS(600);

    /** It polls each second for 60 s, and then pauses for 30 s. The room comes late in that pause. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 6})
    void aSteadyPollerWhosePollsOutlastItsPausesKeepsItsTurn(int pause) {
        cell.submit(1, whole, 90 * pause - 5);
        ask(2, new Request.Submit(whole.withId("steady").withLeaseS(60), 0));
        cell.submit(3, whole.withId("later"), 1000);
        for (int atS = 3; atS < 90 * pause + 5; atS++) {
            if (atS % 90 <= 60) {
                ask(atS, new Request.Get("steady"));
            }
        }
        cell.runUntil(90 * pause + 6);

        assertThat(cell.results.get("asked").outcome()).isEqualTo("admit");
    }

    @Test
    void aWaiterWhoseCallerHasGoneIsNotSaidToLackRoomBesideAnEmptySite() {
        cell.submit(1, whole, 60);
        ask(2, new Request.Submit(whole.withId("gone"), 0));
        QueryFilter waiting = new QueryFilter(QueryList.State.WAITING, "", null, null, null, null, null);
        ask(100, new Request.ListQueries(waiting, null, 10));
        cell.runUntil(101);

        Answer.Waiting listed = (Answer.Waiting) cell.results.get("asked").answer();
        Decision.Rejection shown = listed.queries().get(0).lastRefusal();
        assertThat(shown.reason()).isEqualTo(QueryList.NOT_ASKED);
    }

    private void ask(double atS, Request request) {
        cell.at(
                atS,
                () -> cell.leader.request(
                        request, answer -> cell.results.put("asked", new OneCell.Result(answer, atS)), cell.now()));
    }
}
