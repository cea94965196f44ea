package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.testing.KnownBug;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PermitsTest {
    private static final Placement PLACEMENT = new Placement(
            List.of(new Placement.Part(0, 1, "b", List.of("a", "b"), List.of("b"))),
            new Placement.Reserved(Map.of(), Map.of("a>b", 8L)),
            0);

    private final Permits permits = new Permits("b", 1, 100_000, new EndedReads(0));

    @Test
    void aReplacementGetsNoNewAllowanceForWhatItsPredecessorHasRead() {
        read(routeOf("first", null), 10_000_000);

        Permit.Route third = routeOf("third", line(2, 1.01));

        assertThatThrownBy(() -> third.charge(10_000_000)).hasMessageContaining("more than they were billed for");
        third.charge(2_000_000);
    }

    @Test
    void aLineMayReadAllThatItPaidFor() {
        Permit.Route second = routeOf("second", line(1, 1));
        second.charge(10_000_000);
        second.delivered(4_000_000);
        second.refund(6_000_000);
        read(routeOf("third", line(2, 1)), 8_000_000);
        read(routeOf("fourth", line(3, 2)), 12_000_000);

        assertThatThrownBy(() -> routeOf("fifth", line(4, 2)).charge(2_000_000)).isInstanceOf(ReadRefusal.class);
    }

    @Test
    void bytesOnAFreeLinkDoNotMakeThoseOnADearOneCheaper() {
        Query query = Query.of("q", 1, List.of(Input.of(List.of("a"), 1, 1), Input.of(List.of("c"), 1000, 1)));
        var parts = List.of(PLACEMENT.parts().get(0), new Placement.Part(1, 1, "b", List.of("c", "b"), List.of("b")));

        assertThat(new Allowances(query, new Placement(parts, PLACEMENT.reserved(), 2), 1)
                        .usdPerByte(2, Map.of("a>b", 1.0, "c>b", 0.0)))
                .isEqualTo(Map.of("a>b", 2e-9, "c>b", 0.0));
    }

    @Test
    void aReplacementReadsTheRestAtOneSiteThoughAnotherHasFinished() {
        read(routeOf("first", null), 5_000_000);

        halfAt("b", permits).charge(5_000_000);
    }

    /** Each of the two relays knows that 8 MB of the 12.5 are gone. */
    @Test
    @KnownBug("NEW2328")
    void theSitesOfOneReplacementShareWhatItsLineHasLeft() {
        Permits atC = new Permits("c", 1, 100_000, new EndedReads(0));
        read(routeOf("first", null), 8_000_000);
        read(halfAt("b", permits), 4_000_000);
        Permit.Route route = halfAt("c", atC);
        Estate estate = new Estate(ClusterConfig.found(new Topology(List.of(new Site("c", "r", 1, 1)), List.of())));
        atC.trafficOf("split")
                .earlierSites
                .ask(line(1, 1), "c", estate, question -> Future.succeededFuture(permits.closeBefore(question)), 1000);

        assertThatThrownBy(() -> route.charge(4_000_000)).isInstanceOf(ReadRefusal.class);
    }

    /** Of the first replacement, which reads 5 MB at each of b and c. */
    private static Permit.Route halfAt(String site, Permits relay) {
        Input half = Input.of(List.of("a"), 0.005, 1);
        var parts = List.of(PLACEMENT.parts().get(0), new Placement.Part(1, 1, "c", List.of("a", "c"), List.of("c")));
        return relay.issue(
                        Query.of("split", 3600, List.of(half, half)),
                        new Placement(parts, PLACEMENT.reserved(), 1),
                        0,
                        line(1, 1),
                        Map.of())
                .choose(site.equals("b") ? 0 : 1, null)
                .get(0);
    }

    private static void read(Permit.Route route, int bytes) {
        route.charge(bytes);
        route.delivered(bytes);
    }

    private static Lease.Line line(int replacements, double billedUsd) {
        return new Lease.Line("first", billedUsd, replacements, List.of("b"));
    }

    /** Of a query that declares 10 MB, for $1. */
    private Permit.Route routeOf(String id, Lease.Line line) {
        Query query = Query.of(id, 3600, List.of(Input.of(List.of("a"), 0.01, 1)));
        return permits.issue(query, new Placement(PLACEMENT.parts(), PLACEMENT.reserved(), 1), 0, line, Map.of())
                .choose(0, null)
                .get(0);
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
        return permits.issue(Query.builder(id, 1, inputs).tenant(tenant).build(), PLACEMENT, 0, null, Map.of());
    }
}
