package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Planner;
import dev.tollgate.pricing.LearnedPricing;
import dev.tollgate.pricing.baselines.FixedPricing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The line starves nobody and idles nothing, under the default prices. Work must run at a, unless a test says otherwise. */
class WaitingTest {
    private OneCell cell = cell(100);

    @ParameterizedTest
    @CsvSource({
        "other, 1, 1",
        "other, 50, 2",
        "other, 1000, 3",
        "small, 1, 4",
        "small, 15, 5",
        "large, 1, 6",
        "large, 300, 7"
    })
    void aLargeQueryGetsInWhoeverHasGuaranteedCores(String owner, int guaranteed, int seed) {
        cell = cell(100 + guaranteed, guarantee(owner, guaranteed));
        stream("small", "a", 0, seed);
        int cores = 90 + (owner.equals("large") ? guaranteed : 0);
        submit(300, query("large", "large", cores, 60).withValue(100).withMaxWaitS(1800));
        cell.runUntil(600);

        assertThat(startOf("large")).isLessThan(455);
    }

    @Test
    void onePastQueryOfHighValueDoesNotStopRoomBeingHeld() {
        submit(250, query("outlier", "small", 1, 3).withValue(1e9));
        stream("small", "a", 0, 1);
        submit(300, query("large", "large", 90, 60).withValue(1000).withMaxWaitS(200));
        cell.runUntil(520);

        assertThat(startOf("large")).isLessThan(455);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 1e6})
    void aQuoteBesideHeldRoomIsWhatTheQueryWouldGet(double value) {
        submit(0, query("half", "x", 50, 100));
        submit(1, query("large", "large", 100, 60).withValue(100).withMaxWaitS(150));
        Query urgent = query("urgent", "x", 10, 1000).withValue(value);
        List<Answer> quotes = new ArrayList<>();
        cell.at(70, () -> cell.leader.request(new Request.Quote(urgent), quotes::add, cell.now()));
        submit(71, urgent);
        cell.runUntil(75);

        assertThat(((Answer.Quoted) quotes.get(0)).decision() instanceof Decision.Admission)
                .isEqualTo(startOf("urgent") < 75)
                .isEqualTo(value > 1);
    }

    @Test
    void theQuoteOfAQueryThatMayWaitHasItsPlaceBesideHeldRoom() {
        submit(0, query("half", "x", 50, 40));
        submit(1, query("large", "large", 80, 60).withMaxWaitS(60));
        Query valued = query("valued", "x", 40, 60).withValue(5);
        List<Answer> quotes = new ArrayList<>();
        for (Query quoted : List.of(valued, valued.withMaxWaitS(60))) {
            cell.at(30, () -> cell.leader.request(new Request.Quote(quoted), quotes::add, cell.now()));
        }
        submit(31, valued.withMaxWaitS(60));
        cell.runUntil(35);

        assertThat(quotes)
                .map(quote -> ((Answer.Quoted) quote).decision() instanceof Decision.Admission)
                .containsExactly(false, true);
        assertThat(startOf("valued")).isLessThan(32);
    }

    /** Its data is at a. What ends there soon is in another's guarantee, so it could only wait in vain. */
    @ParameterizedTest
    @CsvSource({"100, 1", "140, 50"})
    void noQueryWaitsToSaveMoneyForAnothersGuarantee(int cores, int sharedInUse) {
        cell = cell(cores, guarantee("owner", 80));
        submit(0, query("owner", "owner", 75, 20));
        submit(0, query("long", "y", sharedInUse, 1000).withValue(1e6));
        Input movable = new Input("", List.of("a"), 20, 50, 0, true, null, null);
        submit(1, Query.of("q", 60, List.of(movable)).withMaxWaitS(60));
        cell.runUntil(70);

        assertThat(startOf("q")).isLessThan(2);
    }

    @Test
    void aQueryWaitsToSaveMoneyForItsParentsGuarantee() {
        cell = cell(
                100,
                guarantee("owner", 80),
                TenantLimit.named("team").parent("owner").build());
        submit(0, query("owner", "owner", 75, 20));
        Input movable = new Input("", List.of("a"), 20, 50, 0, true, null, null);
        submit(1, Query.of("q", 60, List.of(movable)).withTenant("team").withMaxWaitS(6000));
        cell.runUntil(70);

        assertThat(startOf("q")).isBetween(20.0, 21.0);
    }

    @Test
    void heldRoomLeavesAGuaranteeToItsOwner() {
        cell = cell(120, guarantee("owner", 20));
        submit(0, query("half", "x", 50, 100));
        submit(1, query("large", "large", 100, 60).withValue(100).withMaxWaitS(150));
        submit(70, query("stranger", "x", 20, 1000));
        submit(71, query("owner", "owner", 20, 1000));
        cell.runUntil(110);

        assertThat(startOf("stranger")).isInfinite();
        assertThat(startOf("owner")).isLessThan(72);
        assertThat(startOf("large")).isLessThan(101);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aQueryThatNeedsMostOfTwoSitesGetsIn(int seed) {
        stream("here", "a", 0, seed);
        stream("there", "b", 0, seed + 10);
        Query large = Query.of("large", 60, List.of(input("a", 95), input("b", 95)));
        submit(300, large.withValue(100).withMaxWaitS(1800));
        cell.runUntil(600);

        assertThat(startOf("large")).isLessThan(480);
    }

    @Test
    void aQueryThatNeedsMostOfALinkGetsIn() {
        for (int n = 0; n < 100; n++) {
            submit(2 * n, transfer("small" + n, 10, 10));
        }
        submit(21, transfer("large", 90, 10).withValue(10).withMaxWaitS(100));
        cell.runUntil(100);

        assertThat(startOf("large")).isLessThan(60);
    }

    @ParameterizedTest
    @ValueSource(strings = {"other", "large"})
    void smallQueriesThatMayWaitTooCannotStarveIt(String smallTenant) {
        stream(smallTenant, "a", 600, 1);
        submit(300, query("large", "large", 95, 60).withMaxWaitS(1800));
        cell.runUntil(700);

        assertThat(startOf("large")).isLessThan(600);
    }

    @ParameterizedTest
    @CsvSource({"12, 10, 10", "30, 4, 10", "40, 1, 10", "3, 2, 10", "12, 10, 20"})
    void aNewcomerGetsAnEarlyTurnAmongManyBacklogs(int tenants, int slots, int cores) {
        cell = cell(10 * slots);
        for (int tenant = 0; tenant < tenants; tenant++) {
            for (int n = 0; n < 20; n++) {
                Query query = query(tenant + "-" + n, "t" + tenant, 10, 60 + tenant);
                submit(n / 100.0 + tenant / 10_000.0, query.withMaxWaitS(7200));
            }
        }
        submit(200, query("new", "new", cores, 60).withMaxWaitS(1800));
        double latestS = 200 + Math.min(1000, 120 * (1 + (double) tenants / slots));
        cell.runUntil(latestS);

        assertThat(startOf("new")).isLessThan(latestS);
    }

    @Test
    void aTenantOfLongQueriesGetsItsTurnAmongShortOnes() {
        cell = cell(10);
        for (int n = 0; n < 100; n++) {
            submit(n / 100.0, query("short" + n, "t" + n % 2, 10, 10).withMaxWaitS(7200));
        }
        submit(5, query("long", "long", 10, 100).withMaxWaitS(7200));
        cell.runUntil(500);

        assertThat(startOf("long")).isBetween(100.0, 500.0);
    }

    @Test
    void aBacklogOfLargeQueriesDoesNotHoldASmallTenantOut() {
        Random random = new Random(1);
        for (int n = 0; n < 200; n++) {
            Query query = query("many" + n, "many", 10 + random.nextInt(60), 20 + random.nextInt(20));
            submit(n / 100.0, query.withMaxWaitS(3600));
        }
        for (int n = 0; n < 20; n++) {
            submit(100 + 30 * n, query("few" + n, "few", 10, 30).withMaxWaitS(60));
        }
        cell.runUntil(750);

        assertThat(refused("few")).isZero();
    }

    @Test
    void onlyWhatThePlannedEndsWillNotProvideIsHeld() {
        submit(0, query("half", "x", 50, 100));
        submit(1, query("large", "y", 80, 60).withValue(100).withMaxWaitS(150));
        submit(70, query("beside", "z", 20, 1000).withValue(10));
        submit(71, query("more", "z", 1, 1000).withValue(10));
        cell.runUntil(110);

        assertThat(startOf("beside")).isLessThan(71);
        assertThat(startOf("more")).isInfinite();
        assertThat(startOf("large")).isLessThan(101);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 1.5, 4})
    void shortQueriesCannotKeepPuttingTheStartOff(double runsS) {
        submit(0, query("half", "x", 50, 100));
        submit(1, query("large", "y", 100, 60).withValue(100).withMaxWaitS(200));
        for (int n = 0; n < 600; n++) {
            submit(n / 4.0, query("short" + n, "z", 1, runsS));
        }
        cell.runUntil(110);

        assertThat(startOf("large")).isLessThan(102.5);
    }

    @Test
    void anEarlyEndBringsTheStartForward() {
        cell.submit(0, query("half", "x", 50, 1000), 100);
        submit(1, query("large", "y", 100, 60).withValue(100).withMaxWaitS(2000));
        for (int n = 0; n < 100; n++) {
            submit(2 * n, query("short" + n, "z", 1, 10));
        }
        cell.runUntil(200);

        assertThat(startOf("large")).isLessThan(135);
    }

    @Test
    void atEqualValuesTheQueryWhoseWaitEndsFirstGoesFirst() {
        submit(0, query("full", "x", 100, 10));
        submit(1, query("patient", "x", 100, 10).withMaxWaitS(600));
        submit(2, query("pressed", "x", 100, 10).withMaxWaitS(15));
        cell.runUntil(25);

        assertThat(startOf("pressed")).isLessThan(11);
        assertThat(startOf("patient")).isLessThan(21);
    }

    /** Spare capacity is no way round a quota, so both stand in its line. */
    @Test
    void atEqualValuesTheNearerDeadlineGoesFirst() {
        cell = cell(100, new TenantLimit("x", 10.0, null, null));
        submit(0, query("full", "x", 10, 10));
        submit(1, query("patient", "x", 10, 10).withFinishWithinS(600.0));
        submit(2, query("pressed", "x", 10, 10).withFinishWithinS(25.0));
        cell.runUntil(25);

        assertThat(startOf("pressed")).isLessThan(11);
        assertThat(startOf("patient")).isLessThan(21);
    }

    @Test
    void queriesWhoseDataCannotReachASiteDoNotUseUpItsOffer() {
        submit(0, query("fills-a", "x", 100, 1000).withValue(1e6));
        submit(0, Query.of("fills-b", 100.3, List.of(input("b", 100))).withValue(1e6));
        for (int n = 0; n < 20; n++) {
            Input tooLarge = new Input("", List.of("a"), 1e6, 10, 0, false, null, null);
            submit(
                    1,
                    Query.of("stuck" + n, 10, List.of(tooLarge)).withValue(1e6).withMaxWaitS(600));
        }
        submit(2, Query.of("local", 10, List.of(input("b", 10))).withValue(1e5).withMaxWaitS(600));
        cell.runUntil(101);

        assertThat(startOf("local")).isLessThan(100.6);
    }

    /** Each release frees over half of what the waiters lack, so all of them seem worth a plan. */
    @ParameterizedTest
    @ValueSource(ints = {500, 5000})
    void manyReleasesThatHelpNobodyCostFewPlansHoweverManyWait(int waiters) {
        AtomicInteger plans = new AtomicInteger();
        cell = new OneCell(new Topology(List.of(new Site("a", "r", 1, 100)), List.of()), FixedPricing.free(estate -> {
            Planner planner = FirstCopyPricing.POLICY.start(estate, 0).newPlanner();
            return (query, value, room) -> {
                plans.addAndGet(query.maxWaitS() > 0 ? 1 : 0);
                return planner.plan(query, value, room);
            };
        }));
        submit(0, query("long", "x", 60, 10_000));
        submit(0, query("rest", "x", 40, 2));
        for (int n = 0; n < waiters; n++) {
            submit(1, query("waiter" + n, "t" + n, 50, 10).withMaxWaitS(600));
        }
        for (int n = 0; n < 100; n++) {
            submit(2.2 + n / 50.0, query("brief" + n, "x", 40, 0.001));
        }
        cell.runUntil(4.2);

        assertThat(refused("brief")).isZero();
        int afterNaps = 3 * 100;
        assertThat(plans.get() - waiters - afterNaps).isBetween(4, 50);
    }

    /** About six queries of ten cores run at a time. */
    private void stream(String tenant, String site, double maxWaitS, int seed) {
        Random random = new Random(seed);
        for (int n = 0; n < 70; n++) {
            Query query = Query.of(tenant + n, 30 + 60 * random.nextDouble(), List.of(input(site, 10)));
            submit(10 * n, query.withTenant(tenant).withMaxWaitS(maxWaitS));
        }
    }

    private void submit(double atS, Query query) {
        cell.submit(atS, query, query.durationS());
    }

    private double startOf(String id) {
        assertThat(cell.faults).isEmpty();
        OneCell.Result result = cell.results.get(id);
        return result != null && result.outcome().equals("admit") ? result.atS() : Double.POSITIVE_INFINITY;
    }

    private long refused(String prefix) {
        return cell.results.keySet().stream()
                .filter(id -> id.startsWith(prefix) && Double.isInfinite(startOf(id)))
                .count();
    }

    private static Query query(String id, String tenant, double cores, double runsS) {
        return Query.of(id, runsS, List.of(input("a", cores))).withTenant(tenant);
    }

    /** From a to b, over the link of 100 Gbit/s. */
    private static Query transfer(String id, double gbps, double runsS) {
        Input fetched = new Input("", List.of("a"), gbps * runsS / 8, 1, 0, false, "join", null);
        Input pinned = new Input("", List.of("b"), 0, 1, 0, false, "join", List.of("b"));
        return Query.of(id, runsS, List.of(fetched, pinned));
    }

    private static Input input(String site, double cores) {
        return new Input("", List.of(site), 0, cores, 0, false, null, List.of(site));
    }

    private static TenantLimit guarantee(String tenant, double cores) {
        return new TenantLimit(tenant, null, null, null, null, null, null, null, null, Map.of("a", cores));
    }

    private static OneCell cell(int cores, TenantLimit... tenants) {
        List<Site> sites = List.of(new Site("a", "r", 1, cores), new Site("b", "r", 1, 100));
        return new OneCell(
                new Topology(sites, List.of(new Link("a", "b", 100, 1, 10)), List.of(tenants)),
                LearnedPricing.policy());
    }
}
