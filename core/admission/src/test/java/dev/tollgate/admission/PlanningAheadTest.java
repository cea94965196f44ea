package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.Policies;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What happens between the turn that drafts a crowd and the turn that books it, at one site of 100 cores. */
class PlanningAheadTest {
    private static final int CROWD = 40;
    private static final double CROWD_AT_S = 2;
    private static final double WHILE_DRAFTED_S = CROWD_AT_S + 1.5e-6;

    private final OneCell cell = new OneCell(
            new Topology(List.of(new Site("ams", "eu", 10, 10)), List.of(), List.of()),
            Policies.named(Policies.DEFAULT));

    private static Query query(String id, double cores) {
        return Query.of(id, 100, List.of(Input.of(List.of("ams"), 1, cores))).withValue(1e6);
    }

    private void submitCrowd(double maxWaitS) {
        for (int place = 0; place < CROWD; place++) {
            cell.submit(CROWD_AT_S, query("q" + place, 1).withMaxWaitS(maxWaitS), 100);
        }
    }

    @Test
    void aQueryThatIsCancelledWhileItIsDraftedIsNotBooked() {
        submitCrowd(0);
        cell.at(CROWD_AT_S, () -> cell.leader.request(new Request.Cancel("q7"), answer -> {}, cell.now()));
        cell.runUntil(3);
        assertThat(cell.results.remove("q7").outcome()).isEqualTo("cancelled");
        assertThat(cell.results.values())
                .hasSize(CROWD - 1)
                .allMatch(result -> result.outcome().equals("admit"));
        assertThat(cell.leader.peek().reserved()[0]).isEqualTo(1000L * (CROWD - 1));
    }

    @Test
    void roomThatFallsFreeWhileACrowdIsDraftedGoesToItWithoutAWait() {
        cell.submit(1, query("all", 100), 100);
        submitCrowd(60);
        cell.at(CROWD_AT_S, () -> cell.leader.request(new Request.Complete("all", null), answer -> {}, cell.now()));
        cell.runUntil(WHILE_DRAFTED_S);
        assertThat(cell.leader.waiting()).isEmpty();
        cell.runUntil(CROWD_AT_S + 0.05);
        assertThat(cell.results.values())
                .hasSize(CROWD + 1)
                .allMatch(result -> result.outcome().equals("admit"));
    }
}
