package dev.tollgate.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.deploy.layout.Member;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TopologyView;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlanTest {
    @Test
    void anAddedCellKeepsTheSitesAndLinksThatAreNotAppliedYet() {
        Link removed = new Link("a", "b", 1, 0, 1);
        Link pending = new Link("a", "c", 1, 0, 1);
        Topology first = new Topology(sites("a", "b"), List.of(removed));
        Plan plan = Plan.found(first, Options.of(first))
                .extend(new Topology(sites("a", "b", "c"), List.of(removed, pending)));
        ClusterConfig inForce = plan.founding().amend(new Topology(sites("a", "b"), List.of()));
        ClusterConfig added = new Amendment(inForce, List.of())
                .assign("second", new Assignment(true, List.of("b"), null, null, null));

        Plan joined = plan.joining(TopologyView.of(added, true, List.of()));

        assertThat(joined.members()).extracting(Member::name).contains("c-agent-1", "second-replica-1");
        assertThat(joined.latest().topology().links()).containsExactly(pending);
        assertThat(joined.added().foundings()).containsExactly(added);
    }

    private static List<Site> sites(String... names) {
        return Stream.of(names).map(name -> new Site(name, "r", 1, 8)).toList();
    }
}
