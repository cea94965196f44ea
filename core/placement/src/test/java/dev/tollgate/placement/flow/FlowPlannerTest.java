package dev.tollgate.placement.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.model.Decision.Blocker;
import dev.tollgate.model.Decision.Rejection;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Placement.Part;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.FixedCurve;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The estate is a ring, a-b-d-c-a, of sites with 100 cores and links of 1 Gbit/s. The way through b is the cheaper. */
class FlowPlannerTest {
    /** So that 1 GB needs 100,000 kbit/s. */
    private static final double DURATION_S = 80;

    private final Estate estate = ring(Site.State.ACTIVE);
    private final TestCapacity room = new TestCapacity(estate);
    private Planner planner = new FlowPlanner(estate, Bill.UNWEIGHTED);

    @Test
    void runsAtTheCopyAndSendsTheOutputByTheCheaperRoute() {
        Placement placement = placed(query(new Input("", List.of("a"), 5, 10, 1, true, null, null)));
        assertThat(placement.parts()).containsExactly(new Part(0, 1, "a", List.of("a"), List.of("a", "b", "d")));
        assertThat(placement.reserved().millicores()).containsExactly(entry("a", 10_000L));
        assertThat(placement.reserved().kbps()).containsExactly(entry("a>b", 100_000L), entry("b>d", 100_000L));
        assertThat(placement.usd()).isCloseTo(0.02, within(1e-12));
    }

    @Test
    void spillsOnlyWhatTheCopyHasNoRoomFor() {
        room.fill(0.7, "a");
        assertThat(placed(query(splittable("a", 4, 40))).reserved().millicores())
                .containsOnly(entry("a", 30_000L), entry("b", 10_000L));
    }

    @Test
    void feedsAnUnsplittableInputOverTwoRoutes() {
        room.fill(1, "a", "b", "c");
        assertThat(placed(query(whole("a", 15, 10, null))).reserved().kbps())
                .containsOnly(
                        entry("a>b", 1_000_000L),
                        entry("b>d", 1_000_000L),
                        entry("a>c", 500_000L),
                        entry("c>d", 500_000L));
    }

    @Test
    void joinsWhereTheLargerInputIs() {
        assertThat(placed(query(whole("a", 1, 10, "j"), whole("d", 2, 10, "j"))).parts())
                .extracting(Part::site)
                .containsExactly("d", "d");
    }

    @Test
    void movesALargerInputAsideForOneThatCannotMove() {
        Input bound = new Input("", List.of("a"), 1, 50, 0, false, null, List.of("a"));
        assertThat(placed(query(whole("a", 1, 90, null), bound)).parts())
                .extracting(Part::site)
                .containsExactly("b", "a");
    }

    @Test
    void keepsAnInputOffSitesThatItMayNotVisit() {
        room.fill(1, "a", "c");
        Input resident = new Input("", List.of("a"), 1, 10, 0, true, null, List.of("a", "c", "d"));
        assertThat(placed(query(resident)).parts()).extracting(Part::route).containsExactly(List.of("a", "c", "d"));
    }

    @Test
    void takesTheLastMillicore() {
        assertThat(placed(query(splittable("a", 0, 400)))
                        .reserved()
                        .millicores()
                        .values())
                .containsExactly(100_000L, 100_000L, 100_000L, 100_000L);
        assertThat(refused(query(splittable("a", 0, 400.001))).reason()).isEqualTo(Reasons.NEVER_FITS);
    }

    @Test
    void dropsASliverThatIsNotNeededAndGrowsOneThatIs() {
        room.fill(0.999, "a");
        assertThat(placed(query(splittable("a", 1, 50))).parts())
                .extracting(Part::site)
                .containsExactly("b");
        room.fill(0.501, "a");
        assertThat(placed(query(splittable("a", 1, 50))).parts().get(1).share()).isCloseTo(0.02, within(1e-9));
    }

    @Test
    void readsFromADrainingSiteButNotFromARetiredOne() {
        planner = new FlowPlanner(ring(Site.State.DRAINING), Bill.UNWEIGHTED);
        assertThat(placed(query(splittable("a", 1, 0))).parts())
                .extracting(Part::route)
                .containsExactly(List.of("a", "b"));
        planner = new FlowPlanner(ring(Site.State.RETIRED), Bill.UNWEIGHTED);
        assertThat(refused(query(splittable("a", 1, 0))).message()).contains("inputs[0]", "retired");
    }

    @Test
    void routesAroundWhatIsUnreachableUntilItCannot() {
        Query query = query(new Input("", List.of("a"), 5, 10, 1, true, null, null));
        room.silence("b");
        assertThat(placed(query).parts().get(0).resultRoute()).containsExactly("a", "c", "d");
        room.silence("c>d");
        Rejection rejection = refused(query);
        assertThat(rejection.reason()).isEqualTo(Reasons.UNREACHABLE);
        assertThat(rejection.blockedBy()).extracting(Blocker::resource).containsExactly("b");
    }

    @Test
    void namesEveryWayOutOfAFullSite() {
        room.fill(0.9, "a").fill(1, "a>b", "a>c");
        Rejection rejection = refused(query(splittable("a", 5, 40)));
        assertThat(rejection.reason()).isEqualTo(Reasons.NO_CAPACITY);
        assertThat(rejection.blockedBy().get(0)).isEqualTo(new Blocker("a", 40_000, 10_000));
        assertThat(rejection.blockedBy()).extracting(Blocker::resource).containsExactlyInAnyOrder("a", "a>b", "a>c");
        assertThat(rejection.message())
                .startsWith("The site a has 10 cores free, and the nearest placement needs 40 cores.");
    }

    @Test
    void provesThatUnsplittableInputsCannotBePacked() {
        Input large = whole("a", 0, 60, null);
        Rejection rejection = refused(query(large, large, large, large, large));
        assertThat(rejection.reason()).isEqualTo(Reasons.NEVER_FITS);
        assertThat(rejection.retryable()).isFalse();
    }

    @Test
    void tellsABudgetThatIsTooSmallNowFromOneThatAlwaysIs() {
        room.fill(1, "a");
        Rejection now = refused(query(0.01, splittable("a", 5, 10)));
        assertThat(List.of(now.reason(), now.retryable())).containsExactly(Reasons.OVER_BUDGET, true);
        assertThat(now.message()).contains("raise max_usd to 0.05");
        assertThat(placed(query(0.05, splittable("a", 5, 10))).usd()).isCloseTo(0.05, within(1e-12));
        Rejection always = refused(query(0.0, whole("a", 1, 10, "j"), whole("d", 2, 10, "j")));
        assertThat(List.of(always.reason(), always.retryable())).containsExactly(Reasons.OVER_BUDGET, false);
    }

    @Test
    void asksForTheValueThatCoversWhatTheCrowdingCosts() {
        planner = new FlowPlanner(estate, new FixedCurve(1, 1, true));
        Query query = query(splittable("a", 1, 10));
        assertThat(planner.plan(query, 0, room)).isInstanceOf(Verdict.Place.class);
        room.fill(0.8, "a", "b", "c", "d");
        Rejection rejection = refused(query);
        assertThat(rejection.reason()).isEqualTo(Reasons.CONGESTED);
        assertThat(rejection.blockedBy()).extracting(Blocker::resource).contains("a");
        var admission = ((Verdict.Place) planner.plan(query, rejection.valueNeeded(), room)).admission();
        assertThat(admission.cost()).isBetween(0.99 * admission.threshold(), admission.threshold());
    }

    @Test
    void theLocalPlannerMovesOnlyJoins() {
        planner = FlowPlanner.local(estate, Bill.UNWEIGHTED);
        room.fill(1, "a", "d");
        assertThat(refused(query(splittable("a", 1, 10))).reason()).isEqualTo(Reasons.NO_CAPACITY);
        assertThat(placed(query(whole("a", 1, 10, "j"), whole("d", 2, 10, "j"))).parts())
                .extracting(Part::site)
                .containsExactly("b", "b");
    }

    private Placement placed(Query query) {
        Verdict verdict = planner.plan(query, 1, room);
        assertThat(verdict).isInstanceOf(Verdict.Place.class);
        return ((Verdict.Place) verdict).admission().placement();
    }

    private Rejection refused(Query query) {
        Verdict verdict = planner.plan(query, 1, room);
        assertThat(verdict).isInstanceOf(Verdict.Refuse.class);
        return ((Verdict.Refuse) verdict).rejection();
    }

    private static Estate ring(Site.State stateOfA) {
        return Estate.of(new Topology(
                List.of(
                        new Site("a", "r", 10, 10, stateOfA),
                        new Site("b", "r", 10, 10),
                        new Site("c", "r", 10, 10),
                        new Site("d", "r", 10, 10)),
                List.of(
                        new Link("a", "b", 1, 0.01, 10),
                        new Link("b", "d", 1, 0.01, 10),
                        new Link("a", "c", 1, 0.05, 10),
                        new Link("c", "d", 1, 0.05, 10))));
    }

    private static Input splittable(String copy, double gb, double cores) {
        return Input.of(List.of(copy), gb, cores);
    }

    private static Input whole(String copy, double gb, double cores, @Nullable String group) {
        return new Input("", List.of(copy), gb, cores, 0, false, group, null);
    }

    private static Query query(Input... inputs) {
        return query(null, inputs);
    }

    private static Query query(@Nullable Double maxUsd, Input... inputs) {
        return Query.builder("q", DURATION_S, List.of(inputs))
                .tenant("t")
                .resultSite("d")
                .maxUsd(maxUsd)
                .build();
    }
}
