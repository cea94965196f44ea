package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query is refused for good only if it could never run, and an idle estate admits what fits. Sites a and b have 100 cores. */
class TenantLimitsTest {
    private static final double FOREVER = 1e4;

    private OneCell cell;
    private long version = 1;

    @ParameterizedTest
    @ValueSource(strings = {"usd", "gbps"})
    void aDetourPastALimitIsWaitedOut(String limit) {
        start(limit(limit, 0.5));
        cell.submit(1, pinned("full", "other", 100), 3);
        cell.submit(2, query("now", "t", 100, 50), 1);
        cell.submit(2, query("patient", "t", 100, 50).withMaxWaitS(60), 1);
        cell.runUntil(5);
        assertThat(rejection("now").retryable()).isTrue();
        assertThat(placement("patient").usd()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"usd, over_budget", "gbps, over_quota"})
    void aTransferThatAloneExceedsALimitIsRefusedForGoodThoughItsSiteIsFull(String limit, String reason) {
        start(limit(limit, 0.5));
        cell.submit(1, at("b", query("full", "other", 0, 100)), FOREVER);
        cell.submit(2, at("b", query("far", "t", 100, 50)).withMaxWaitS(60), 1);
        cell.runUntil(5);
        assertThat(rejection("far").reason()).isEqualTo(reason);
        assertThat(rejection("far").retryable()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"usd", "gbps"})
    void aBusySiteWithRoomIsChosenOverATransferPastALimit(String limit) {
        start(limit(limit, 0.001));
        crowd("other");
        cell.submit(30, query("free", "unlimited", 5, 10).withValue(1e6), 0.5);
        cell.submit(31, query("bound", "t", 5, 10).withValue(1e6), 1);
        cell.runUntil(33);
        assertThat(placement("free").usd()).as("prices drive work away").isGreaterThan(0.001);
        assertThat(placement("bound").usd()).isLessThanOrEqualTo(0.001);
    }

    @Test
    void aQueryOfExactlyItsQuotaIsAdmittedHoweverItIsSplit() {
        Topology ring = new Topology(
                Stream.of("a", "b", "c")
                        .map(name -> new Site(name, "r", 10, 10))
                        .toList(),
                List.of(new Link("a", "b", 10, 0.02, 5), new Link("a", "c", 10, 0.02, 5)),
                List.of(limit("cores", 150)),
                null);
        cell = new OneCell(ring, LearnedPricing.policy());
        Random random = new Random(1);
        for (int turn = 0; turn < 50; turn++) {
            List<Input> input = List.of(Input.of(List.of("a"), 120 + random.nextInt(100), 150));
            cell.submit(1 + turn, Query.of("q" + turn, 30, input).withTenant("t"), 0.1);
        }
        cell.runUntil(55);
        assertThat(cell.results.values())
                .hasSize(50)
                .allMatch(result -> result.outcome().equals("admit"));
    }

    @ParameterizedTest
    @CsvSource({"350, 7", "3.5, 0.07", "150, 3", "55, 1.1", "415, 8.3"})
    void aBillOfExactlyTheBudgetIsAdmitted(double gb, double usd) {
        start(limit("usd", usd));
        cell.submit(1, at("b", query("q", "t", gb, 1)), 1);
        cell.runUntil(3);
        assertThat(outcome("q")).isEqualTo("admit");
    }

    @Test
    void aTenantAtItsQuotaIsToldSoThoughTheSiteIsFullToo() {
        start(limit("cores", 80));
        cell.submit(1, pinned("held", "t", 80), FOREVER);
        cell.submit(2, pinned("more", "t", 80), 1);
        cell.runUntil(5);
        assertThat(outcome("more")).isEqualTo("over_quota");
    }

    @Test
    void spentMoneyDoesNotKeepTheEstateBusy() {
        start(limit("usd", 100));
        cell.submit(1, at("b", query("spender", "t", 1, 1)), 1);
        for (int burst = 0; burst < 300; burst++) {
            cell.submit(3 + burst / 100.0, pinned("burst" + burst, "other", 10), 2);
        }
        cell.submit(13, pinned("whole", "other", 100), 1);
        cell.runUntil(15);
        assertThat(outcome("whole")).isEqualTo("admit");
    }

    @Test
    void anIdleEstateAdmitsADetourAroundAGuarantee() {
        start(guarantee("dash", "a", 100));
        cell.submit(1, query("q", "other", 2250, 50), 1);
        cell.runUntil(3);
        assertThat(outcome("q")).isEqualTo("admit");
    }

    @Test
    void guaranteedCoresAreUsedFirstWhateverTheSitesPrice() {
        start(guarantee("dash", "a", 40));
        crowd("other");
        cell.submit(30, query("q", "dash", 5, 40), 1);
        cell.runUntil(32);
        assertThat(placement("q").reserved().millicores()).isEqualTo(Map.of("a", 40_000L));
    }

    @Test
    void aGuaranteeElsewhereDoesNotExcuseALargeBill() {
        start(guarantee("dash", "b", 100));
        cell.submit(1, pinned("full", "other", 100), FOREVER);
        cell.submit(2, query("q", "dash", 22_500, 50), 1);
        cell.runUntil(5);
        assertThat(outcome("q")).isEqualTo("congested");
    }

    @Test
    void loweringOneGuaranteeGivesAwayNoOther() {
        start(guarantee("dash", "a", 30), guarantee("etl", "a", 60));
        cell.submit(1, pinned("etl", "etl", 60), FOREVER);
        amend(2, topology(guarantee("dash", "a", 30), guarantee("etl", "a", 10)));
        cell.submit(3, pinned("newcomer", "other", 40), FOREVER);
        cell.submit(5, pinned("dash", "dash", 30), 1);
        cell.runUntil(7);
        assertThat(List.of(outcome("newcomer"), outcome("dash"))).containsExactly("no_capacity", "admit");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void raisingOneGuaranteeGivesAwayNoOther(boolean isListedFirst) {
        TenantLimit dash = guarantee("dash", "a", 30);
        start(isListedFirst ? new TenantLimit[] {guarantee("etl", "a", 1), dash} : new TenantLimit[] {dash});
        cell.submit(1, pinned("shared", "other", 69), FOREVER);
        amend(2, topology(guarantee("etl", "a", 31), dash));
        cell.submit(3, pinned("etl", "etl", 30), FOREVER);
        cell.submit(5, pinned("dash", "dash", 30), 1);
        cell.runUntil(7);
        assertThat(List.of(outcome("etl"), outcome("dash"))).containsExactly("no_capacity", "admit");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void passingAGuaranteeToAnotherTenantGivesAwayNoOther(boolean hadOneBefore) {
        TenantLimit dash = guarantee("dash", "a", 30);
        start(dash, guarantee(hadOneBefore ? "next" : "etl", "a", 60));
        amend(1, topology(dash, guarantee("etl", "a", 60)));
        cell.submit(2, pinned("etl", "etl", 60), FOREVER);
        amend(3, topology(dash, guarantee("next", "a", 60)));
        cell.submit(4, pinned("next", "next", 40), FOREVER);
        cell.submit(6, pinned("dash", "dash", 30), 1);
        cell.runUntil(8);
        assertThat(List.of(outcome("next"), outcome("dash"))).containsExactly("no_capacity", "admit");
    }

    @Test
    void aDrainIsWaitedOut() {
        start();
        Topology open = topology();
        amend(
                1,
                new Topology(
                        List.of(
                                new Site("a", "r", 10, 10, Site.State.DRAINING),
                                open.sites().get(1)),
                        open.links()));
        cell.submit(2, pinned("patient", "t", 30).withMaxWaitS(300), 1);
        cell.submit(2, pinned("huge", "t", 101).withMaxWaitS(300), 1);
        amend(12, open);
        cell.runUntil(12.5);
        assertThat(List.of(outcome("patient"), outcome("huge"))).containsExactly("admit", "never_fits");
    }

    @Test
    void aBillIsAtThePricesUnderWhichItCommits() {
        start();
        cell.submit(5, at("b", query("q", "t", 100, 1)), 1);
        amend(5.002, new Topology(topology().sites(), List.of(new Link("a", "b", 400, 0.05, 5))));
        cell.runUntil(7);
        assertThat(placement("q").usd()).isCloseTo(5, within(1e-6));
    }

    @Test
    void aNewCapOnValuesAppliesToThoseThatWait() {
        start();
        cell.submit(1, pinned("full", "other", 100), 5);
        cell.submit(2, pinned("loud", "t", 100).withValue(1000).withMaxWaitS(15), FOREVER);
        cell.submit(2, pinned("fair", "u", 100).withValue(500).withMaxWaitS(15), FOREVER);
        amend(4, topology(limit("value", 1)));
        cell.runUntil(20);
        assertThat(outcome("fair")).isEqualTo("admit");
    }

    @Test
    void aValueAboveTheCapIsNotAdvised() {
        start(limit("value", 1));
        for (int crowd = 0; crowd < 30; crowd++) {
            cell.submit(1 + crowd / 10.0, pinned("crowd" + crowd, "other", 2).withValue(1e4), FOREVER);
        }
        cell.submit(5, pinned("q", "t", 40), 1);
        cell.runUntil(7);
        assertThat(rejection("q").reason()).isEqualTo("congested");
        assertThat(rejection("q").message()).contains("max_value");
    }

    /** Either copy will do, and the refusal names only one. */
    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void roomAtEitherCopyGoesToTheFirstInLine(String freed) {
        start();
        for (String site : List.of("a", "b")) {
            cell.submit(1, at(site, query("most-" + site, "other", 0, 90)).withValue(1e6), FOREVER);
            cell.submit(
                    1,
                    at(site, query("rest-" + site, "other", 0, 10)).withValue(1e6),
                    site.equals(freed) ? 9.4 : FOREVER);
        }
        Input either = new Input("", List.of("a", "b"), 1e6, 10, 0, false, null, null);
        cell.submit(2, Query.of("first", 600, List.of(either)).withValue(1e6).withMaxWaitS(60), FOREVER);
        cell.submit(
                3, at(freed, query("second", "default", 0, 10)).withValue(1e5).withMaxWaitS(60), FOREVER);
        cell.runUntil(12);
        assertThat(cell.results).containsKey("first").doesNotContainKey("second");
    }

    @Test
    void roomAtASiteWithNoCopyGoesToTheFirstInLine() {
        start();
        for (String site : List.of("a", "b")) {
            cell.submit(1, at(site, query("most-" + site, "other", 0, 90)).withValue(1e6), FOREVER);
            cell.submit(
                    1,
                    at(site, query("rest-" + site, "other", 0, 10)).withValue(1e6),
                    site.equals("b") ? 9.4 : FOREVER);
        }
        Input atA = new Input("", List.of("a"), 1, 10, 0, false, null, null);
        cell.submit(2, Query.of("first", 600, List.of(atA)).withValue(1e6).withMaxWaitS(60), FOREVER);
        cell.submit(3, at("b", query("second", "default", 0, 10)).withValue(1e5).withMaxWaitS(60), FOREVER);
        cell.runUntil(12);
        assertThat(cell.results).containsKey("first").doesNotContainKey("second");
    }

    /** It needs both links, and 12 Gbit/s in all. */
    @ParameterizedTest
    @CsvSource({"7, 34", "7.001, 34", "6.283, 31", "8.009, 97"})
    void aTransferOfExactlyBothItsQuotasIsAdmittedThoughItIsSplit(double gbps, double cores) {
        Topology fork = new Topology(
                Stream.of("a", "b", "c")
                        .map(name -> new Site(name, "r", 10, 10))
                        .toList(),
                List.of(new Link("a", "b", gbps, 0.01, 5), new Link("a", "c", 9, 0.02, 5)),
                List.of(new TenantLimit("t", cores, 12.0, null)),
                null);
        cell = new OneCell(fork, LearnedPricing.policy());
        List<Input> input = List.of(Input.of(List.of("a"), 45, cores));
        cell.submit(
                1,
                Query.builder("q", 30, input)
                        .value(1e6)
                        .tenant("t")
                        .computeSites(List.of("b", "c"))
                        .build(),
                1);
        cell.runUntil(3);
        assertThat(outcome("q")).isEqualTo("admit");
    }

    @Test
    void workAtAnotherSiteCostsATenantNoTurn() {
        start();
        cell.submit(1, at("b", query("elsewhere", "x", 0, 100)), FOREVER);
        cell.submit(1, pinned("most", "y", 90), FOREVER);
        cell.submit(1, pinned("rest", "z", 10).withValue(1e6), 5);
        cell.submit(2, pinned("y", "y", 10).withValue(1e6).withMaxWaitS(60), FOREVER);
        cell.submit(3, pinned("x", "x", 10).withValue(1e6).withMaxWaitS(60), FOREVER);
        cell.runUntil(8);
        assertThat(cell.results).containsKey("x").doesNotContainKey("y");
    }

    /** Small queries ask for more than all of a's cores for a minute. */
    private void crowd(String tenant) {
        for (int turn = 0; turn < 1200; turn++) {
            cell.submit(1 + turn / 20.0, pinned("crowd" + turn, tenant, 1).withValue(100), 4.2);
        }
    }

    private void start(TenantLimit... tenants) {
        cell = new OneCell(topology(tenants), LearnedPricing.policy());
    }

    private void amend(double atS, Topology topology) {
        cell.at(atS, () -> cell.leader.request(new Request.Amend(topology, version++), answer -> {}, cell.now()));
    }

    private static Topology topology(TenantLimit... tenants) {
        return new Topology(
                List.of(new Site("a", "r", 10, 10), new Site("b", "r", 10, 10)),
                List.of(new Link("a", "b", 400, 0.02, 5)),
                List.of(tenants),
                null);
    }

    private static TenantLimit limit(String kind, double amount) {
        Map<String, Double> own = Map.of(kind, amount);
        return new TenantLimit(
                "t",
                own.get("cores"),
                own.get("gbps"),
                own.get("value"),
                null,
                null,
                null,
                own.get("usd"),
                null,
                Map.of());
    }

    private static TenantLimit guarantee(String tenant, String site, double cores) {
        return new TenantLimit(tenant, null, null, null, null, null, null, null, null, Map.of(site, cores));
    }

    /** Its data is at a. */
    private static Query query(String id, String tenant, double gb, double cores) {
        return Query.of(id, 600, List.of(Input.of(List.of("a"), gb, cores))).withTenant(tenant);
    }

    private static Query pinned(String id, String tenant, double cores) {
        return at("a", query(id, tenant, 0, cores));
    }

    private static Query at(String site, Query query) {
        return Query.builder(query.id(), query.durationS(), query.inputs())
                .value(query.value())
                .tenant(query.tenant())
                .computeSites(List.of(site))
                .build();
    }

    private String outcome(String id) {
        return cell.results.get(id).outcome();
    }

    private Placement placement(String id) {
        assertThat(outcome(id)).isEqualTo("admit");
        return ((Decision.Admission) cell.results.get(id).decision()).placement();
    }

    private Decision.Rejection rejection(String id) {
        assertThat(outcome(id)).isNotEqualTo("admit");
        return (Decision.Rejection) cell.results.get(id).decision();
    }
}
