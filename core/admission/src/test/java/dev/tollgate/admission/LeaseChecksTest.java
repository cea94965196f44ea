package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Holder;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaseChecksTest {
    private final OneCell cell =
            new OneCell(new Topology(List.of(new Site("a", "r", 1, 100)), List.of()), LearnedPricing.policy());
    private double nowS;

    @Test
    void everyIdThatHoldsNoLeaseIsNamedThoughItsRoomMayBeKept() {
        for (String id : List.of("held", "completed", "cancelled", "replaced")) {
            submit(query(id));
        }
        ask(new Request.Complete("completed", null));
        ask(new Request.Cancel("cancelled", Holder.ANOTHER));
        submit(query("successor").withReplaces("replaced"));

        assertThat(ask(new Request.CheckLeases(
                        List.of("held", "completed", "cancelled", "replaced", "successor", "unknown"))))
                .isEqualTo(new Answer.NotHeld(List.of("completed", "cancelled", "replaced", "unknown")));
    }

    @Test
    void aNewLeaderKnowsWhatIsHeld() {
        submit(query("held"));
        cell.elect();

        assertThat(ask(new Request.CheckLeases(List.of("held")))).isEqualTo(new Answer.NotHeld(List.of()));
    }

    private void submit(Query query) {
        cell.submit(nowS, query, 1e4);
        cell.runUntil(++nowS);
        assertThat(cell.results.get(query.id()).outcome()).isEqualTo("admit");
    }

    private Answer ask(Request request) {
        List<Answer> answers = new ArrayList<>();
        cell.at(nowS, () -> cell.leader.request(request, answers::add, cell.now()));
        cell.runUntil(++nowS);
        return answers.get(0);
    }

    private static Query query(String id) {
        return Query.of(id, 100, List.of(Input.of(List.of("a"), 0, 1)));
    }
}
