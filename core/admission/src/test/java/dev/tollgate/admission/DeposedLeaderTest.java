package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.leader.Leader;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader notices only at its next turn that it has been deposed, while its replica's history already follows the next. */
class DeposedLeaderTest {
    @Test
    void itDoesNotTakeItsSuccessorsAdmissionForSettled() {
        OneCell cell =
                new OneCell(new Topology(List.of(new Site("a", "r", 1, 100)), List.of()), FirstCopyPricing.POLICY);
        Query query = Query.of("q", 100, List.of(Input.of(List.of("a"), 0, 1))).withLeaseS(Query.MAX_LEASE_S);
        Leader deposed = cell.leader;
        cell.elect();
        cell.submit(0, query, 100);
        cell.runUntil(1);
        assertThat(cell.results.get("q").outcome()).isEqualTo("admit");

        List<Answer> answers = new ArrayList<>();
        deposed.request(new Request.Submit(query, 1000), answers::add, cell.now());

        assertThat(answers).containsExactly(Answer.RESIGNED);
    }
}
