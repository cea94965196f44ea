package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PermitsTest {
    private static final Placement PLACEMENT = new Placement(
            List.of(new Placement.Part(0, 1, "b", List.of("a", "b"), List.of("b"))),
            new Placement.Reserved(Map.of(), Map.of("a>b", 8L)),
            0);

    private final Permits permits = new Permits("b", 1, 100_000, new EndedReads(0), new PinnedVersions(0));

    /** Its sender's limit is for all sites together, so it would let this site spend a margin that another has not claimed. */
    @Test
    void aSiteUsesNoMoreOfALinkThanWasDeclaredForIt() {
        List<Input> inputs =
                List.of(Input.of(List.of("a"), 0.001, 1), Input.of(List.of("c"), 1, 1), Input.of(List.of("a"), 1, 1));
        List<Placement.Part> parts = List.of(
                PLACEMENT.parts().get(0),
                new Placement.Part(1, 1, "b", List.of("c", "b"), List.of("b")),
                new Placement.Part(2, 1, "c", List.of("a", "b", "c"), List.of("c")));
        Permit.Route route = permits.issue(
                        Query.of("q", 1, inputs), new Placement(parts, PLACEMENT.reserved(), 0), 0, false)
                .routesOf(0, null)
                .get(0);
        route.charge(1_500_000);

        assertThatThrownBy(() -> route.charge(100_000)).hasMessageContaining("on a>b");
    }

    @Test
    void noNumberOfOtherQueriesMakesItForgetOneThatIsHeld() {
        Permit held = issue("t", "held");
        Permit ended = issue("t", "ended");
        permits.retire(issue("t", "held"));
        permits.retire(ended);
        assertThat(permits.trafficOf("ended")).isSameAs(ended.traffic);
        for (int other = 0; other < 30_000; other++) {
            permits.retire(issue("t", "q" + other));
        }
        assertThat(issue("t", "held").traffic).isSameAs(held.traffic);
        assertThat(permits.trafficOf("ended")).isNotSameAs(ended.traffic);
    }

    @Test
    void oneTenantGetsHalfTheMemory() {
        List<Permit> greedy = new ArrayList<>();
        assertThatThrownBy(() -> {
                    while (greedy.size() < 1000) {
                        greedy.add(issue("greedy", "q" + greedy.size()));
                    }
                })
                .hasMessageContaining("too many of this tenant's queries");
        assertThat(greedy.stream().mapToLong(Permit::heapBytes).sum()).isBetween(45_000L, 55_000L);
        assertThat(issue("polite", "other").tenant).isEqualTo("polite");
    }

    private Permit issue(String tenant, String id) {
        List<Input> inputs = List.of(new Input("", List.of("a"), 1, 1, 0, true, null, null));
        return permits.issue(Query.builder(id, 1, inputs).tenant(tenant).build(), PLACEMENT, 0, false);
    }
}
