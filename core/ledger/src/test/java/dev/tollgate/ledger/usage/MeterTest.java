package dev.tollgate.ledger.usage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MeterTest {
    private static final List<Event> HISTORY = List.of(
            new Event.Amend(1, hour(0), ClusterConfig.found(topology(0.25))),
            admit("q1", "red", 1, 8 * 0.25 + 8 * 0.5),
            new Event.Reject(
                    3,
                    hour(2),
                    "q2",
                    query("q2", "blue"),
                    new Decision.Rejection(
                            "q2", "congested", true, null, List.of(new Decision.Blocker("a>b", 2, 1)), "")),
            new Event.Release(
                    4,
                    hour(3),
                    "q1",
                    Lease.State.COMPLETED,
                    new Actual(null, 7200.0, Map.of("a>b", 7_500_000_000L, "x>y", 1L))),
            new Event.Amend(5, hour(4), ClusterConfig.found(topology(1))),
            admit("q3", "blue", 5, 8 * 1 + 8 * 0.5));

    @Test
    void sumsByTenantAndBillsEachLinkAtThePriceOfItsTime() {
        Usage usage = usage(0, 6);
        assertThat(usage.rows(Grouping.TENANT))
                .containsExactly(
                        new UsageRow(
                                "tenant",
                                "blue",
                                null,
                                1,
                                1,
                                4,
                                16,
                                12,
                                null,
                                null,
                                Map.of("congested", 1L),
                                null,
                                null,
                                null,
                                0,
                                null,
                                Map.of()),
                        new UsageRow(
                                "tenant", "red", null, 1, 0, 8, 16, 6, 2.0, null, Map.of(), 7.5, null, null, 0, null,
                                Map.of()));
        assertThat(usage.rows(Grouping.LINK))
                .containsExactly(
                        new UsageRow(
                                "link",
                                null,
                                "a>b",
                                2,
                                1,
                                0,
                                16,
                                10,
                                null,
                                null,
                                Map.of("congested", 1L),
                                7.5,
                                null,
                                null,
                                0,
                                null,
                                Map.of()),
                        new UsageRow(
                                "link", null, "b>c", 2, 0, 0, 16, 8, null, null, Map.of(), null, null, null, 0, null,
                                Map.of()));
        assertThat(usage.rows(Grouping.SITE))
                .contains(new UsageRow(
                        "site", null, "c", 2, 0, 12, 0, 0, null, null, Map.of(), null, null, null, 0, null, Map.of()));
    }

    @Test
    void aLabelThatIsNewForEachQueryStopsOpeningAccountsAndLosesNoUsage() {
        Tally tally = new Tally((Event.Amend) HISTORY.get(0), id -> null);
        int queries = Sheet.MOST_VALUES + 500;
        for (int i = 0; i < queries; i++) {
            tally.add(admit("q" + i, "red", 1, 1));
        }
        tally.add(admit("other", "blue", 2, 1));
        for (int i = 0; i < queries; i++) {
            tally.add(new Event.Release(0, hour(2), "q" + i, Lease.State.COMPLETED, null));
        }
        Map<Account.Key, Account> accounts = tally.accounts();
        Breakdown byJob = Breakdown.named("label:job");
        assertThat(accounts.keySet())
                .filteredOn(key -> key.by().equals(byJob) && "red".equals(key.tenant()))
                .hasSize(Sheet.MOST_VALUES + 1)
                .allSatisfy(key -> assertThat(accounts.get(key).heldMillicores).isZero());
        Account further = accounts.get(new Account.Key(byJob, "red", null, null));
        assertThat(further.admitted).isEqualTo(500);
        assertThat(further.coreHours).isEqualTo(2000);
        assertThat(accounts.get(new Account.Key(byJob, "blue", null, "other")).admitted)
                .isOne();
    }

    @Test
    void adjoiningRangesAddUpInEveryGrouping() {
        for (Grouping by : Grouping.values()) {
            assertThat(total(0, 6, by, UsageRow::usd)).isCloseTo(18, within(1e-9));
            for (int cut = 1; cut < 6; cut++) {
                for (ToDoubleFunction<UsageRow> figure : List.<ToDoubleFunction<UsageRow>>of(
                        UsageRow::usd, UsageRow::coreHours, UsageRow::admitted, UsageRow::refused)) {
                    assertThat(total(0, cut, by, figure) + total(cut, 6, by, figure))
                            .isCloseTo(total(0, 6, by, figure), within(1e-9));
                }
            }
        }
    }

    @Test
    void aRelaysClaimAddsMoneyAndNoPlannedGigabytes() {
        Tally meter = new Tally(null, id -> (Event.Admit) HISTORY.get(1));
        HISTORY.subList(0, 2).forEach(meter::add);
        Account.Key red = Account.Key.of(Grouping.TENANT, "red", null);
        UsageRow before =
                meter.accounts().get(red).since(new Account(), red, 0, hour(3).toEpochMilli(), Chronology.NONE);

        meter.add(new Event.Claim(3, hour(2), "q1", "c", 1, 0.25));

        UsageRow after =
                meter.accounts().get(red).since(new Account(), red, 0, hour(3).toEpochMilli(), Chronology.NONE);
        assertThat(after.usd()).isCloseTo(before.usd() + 0.25, within(1e-9));
        assertThat(after.gb()).isEqualTo(before.gb());
    }

    @Test
    void spareCountsForItsTenantAndSiteEvenAfterTheRelease() {
        Tally meter = new Tally(null, id -> id.equals("q1") ? (Event.Admit) HISTORY.get(1) : null);
        HISTORY.subList(0, 4).forEach(meter::add);
        meter.add(new Event.Spare(5, hour(3), "q1", "c", 5400));
        meter.add(new Event.Spare(6, hour(3), "unknown", "c", 5400));

        assertThat(List.of(Account.Key.of(Grouping.TENANT, "red", null), Account.Key.of(Grouping.SITE, null, "c")))
                .allSatisfy(key -> assertThat(meter.accounts()
                                .get(key)
                                .since(new Account(), key, 0, hour(4).toEpochMilli(), Chronology.NONE)
                                .spareCoreHours())
                        .isEqualTo(1.5));
    }

    @Test
    void figuresThatAreReportedAfterTheReleaseCount() {
        MemoryHistory history = new MemoryHistory();
        HISTORY.subList(0, 2).forEach(history::append);
        history.append(new Event.Release(3, hour(2), "q1", Lease.State.COMPLETED, null));
        history.append(new Event.Report(4, hour(2), "q1", new Actual(900.0, 7200.0, Map.of("a>b", 7_500_000_000L))));
        Tally meter = new Tally(null, id -> (Event.Admit) HISTORY.get(1));
        history.events().forEach(meter::add);

        Account.Key red = Account.Key.of(Grouping.TENANT, "red", null);
        assertThat(meter.accounts().get(red).since(new Account(), red, 0, hour(3).toEpochMilli(), Chronology.NONE))
                .isEqualTo(new UsageRow(
                        "tenant", "red", null, 1, 0, 4, 16, 6, 2.0, 900.0, Map.of(), 7.5, null, null, 0, null,
                        Map.of()));
    }

    @Test
    void aReplacementAddsOnlyWhatWasNotPaidAlready() {
        Event.Admit first = (Event.Admit) HISTORY.get(1);
        Tally meter = new Tally(null, id -> null);
        meter.add(HISTORY.get(0));
        meter.add(first);
        meter.add(new Event.Admit(3, hour(2), "q2", query("q2", "red"), first.decision(), 4.5, null, null));
        Usage usage = new Usage();
        meter.accounts()
                .forEach((key, account) -> Optional.ofNullable(
                                account.since(new Account(), key, 0, hour(3).toEpochMilli(), Chronology.NONE))
                        .ifPresent(usage::add));
        assertThat(usage.rows(Grouping.TENANT))
                .extracting(UsageRow::usd, UsageRow::gb)
                .containsExactly(tuple(7.5, 20.0));
    }

    @Test
    void namedResourcesCountByTheHourAndTheirRefusalsAtTheirSite() {
        Event.Admit plain = (Event.Admit) HISTORY.get(1);
        Placement placement = plain.decision()
                .placement()
                .withReserved(new Placement.Reserved(Map.of(), Map.of(), Map.of("c", Map.of("gpus", 3.0))));
        Decision.Blocker blocker = new Decision.Blocker("c/gpus", 2, 1);
        Tally meter = new Tally(null, id -> null);
        meter.add(HISTORY.get(0));
        meter.add(new Event.Admit(2, hour(1), "q1", plain.query(), new Decision.Admission("q1", placement, 0, 1)));
        meter.add(new Event.Reject(
                3,
                hour(2),
                "q2",
                query("q2", "red"),
                new Decision.Rejection("q2", "congested", true, null, List.of(blocker), "")));
        meter.add(HISTORY.get(3));

        for (Account.Key key :
                List.of(Account.Key.of(Grouping.TENANT, "red", null), Account.Key.of(Grouping.SITE, null, "c"))) {
            UsageRow row =
                    meter.accounts().get(key).since(new Account(), key, 0, hour(5).toEpochMilli(), Chronology.NONE);
            assertThat(row.refused()).isOne();
            assertThat(row.resourceHours()).isEqualTo(Map.of("gpus", 6.0));
            assertThat(row.plus(row).minus(row)).isEqualTo(row);
        }
    }

    @Test
    void theRowsOfTwoCellsAddUp() {
        Usage both = usage(0, 2);
        usage(2, 6).rows(Grouping.TENANT).forEach(both::add);
        assertThat(both.rows(Grouping.TENANT)).isEqualTo(usage(0, 6).rows(Grouping.TENANT));
    }

    @Test
    void aQuotaThatIsReportedAsALinkIsIgnored() {
        Topology sites = topology(1);
        Topology limited =
                new Topology(sites.sites(), sites.links(), List.of(new TenantLimit("eng>data", 5.0, null, null)));
        Tally meter = new Tally(null, id -> null);
        meter.add(new Event.Amend(1, hour(0), ClusterConfig.found(limited)));
        meter.add(HISTORY.get(1));
        meter.add(new Event.Release(
                3, hour(2), "q1", Lease.State.COMPLETED, new Actual(null, null, Map.of("cores:eng>data", 1L))));
        assertThat(meter.accounts().values()).isNotEmpty().allMatch(account -> account.measuredGb.count() == 0);
    }

    /** Each plans 8 GB in 60 s. The second comes at once, and the third when a quarter may have moved. */
    @Test
    void aCreditOnAPricedLinkTakesNothingFromAFreeOne() {
        Topology mixed = new Topology(
                List.of(new Site("a", "r", 1, 8), new Site("b", "r", 1, 8), new Site("c", "r", 1, 8)),
                List.of(new Link("a", "b", 10, 0, 5), new Link("b", "c", 10, 1, 5)));
        Placement placement = new Placement(
                List.of(new Placement.Part(0, 1, "b", List.of("a", "b"), List.of("b", "c"))),
                new Placement.Reserved(Map.of("b", 4000L), Map.of("a>b", 1L, "b>c", 1L)),
                1);
        Query small = Query.builder("small", 60, List.of(new Input("", List.of("a"), 100, 4, 1, true, null, null)))
                .resultSite("c")
                .build();
        Query large = Query.builder("large", 60, List.of(new Input("", List.of("a"), 1000, 4, 1, true, null, null)))
                .resultSite("c")
                .build()
                .withReplaces("small");
        var first = new Event.Admit(2, hour(1), "small", small, new Decision.Admission("small", placement, 0, 1));
        Tally meter = new Tally(null, id -> first);
        meter.add(new Event.Amend(1, hour(0), ClusterConfig.found(mixed)));
        meter.add(first);
        meter.add(new Event.Admit(
                3, hour(1), "large", large, new Decision.Admission("large", placement, 0, 1), 1.0, null, null));

        assertThat(meter.accounts().get(Account.Key.of(Grouping.LINK, null, "a>b")).gb)
                .isCloseTo(1000, within(1e-6));
        assertThat(meter.accounts().get(Account.Key.of(Grouping.LINK, null, "b>c")).gb)
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.01})
    void aGrowthCountsOnItsOwnLink(double usdPerGb) {
        Topology star = new Topology(
                List.of(new Site("a", "r", 1, 8), new Site("b", "r", 1, 8), new Site("c", "r", 1, 8)),
                List.of(new Link("a", "c", 10, usdPerGb, 5), new Link("b", "c", 10, usdPerGb, 5)));
        List<Placement.Part> parts = List.of(
                new Placement.Part(0, 1, "c", List.of("a", "c"), List.of("c")),
                new Placement.Part(1, 1, "c", List.of("b", "c"), List.of("c")));
        var reserved = new Placement.Reserved(Map.of("c", 2000L), Map.of("a>c", 1L, "b>c", 1L));
        Input fromB = Input.of(List.of("b"), 1000, 1);
        Query small = Query.of("small", 60, List.of(Input.of(List.of("a"), 100, 1), fromB));
        Query large = Query.of("large", 60, List.of(Input.of(List.of("a"), 1000, 1), fromB))
                .withReplaces("small");
        var first = new Event.Admit(
                2,
                hour(1),
                "small",
                small,
                new Decision.Admission("small", new Placement(parts, reserved, 1100 * usdPerGb), 0, 1));
        var grown = new Decision.Admission("large", new Placement(parts, reserved, 2000 * usdPerGb), 0, 1);
        Tally meter = new Tally(null, id -> first);
        meter.add(new Event.Amend(1, hour(0), ClusterConfig.found(star)));
        meter.add(first);
        meter.add(new Event.Admit(3, hour(1), "large", large, grown, 1100 * usdPerGb, null, null));

        for (String link : List.of("a>c", "b>c")) {
            assertThat(meter.accounts().get(Account.Key.of(Grouping.LINK, null, link)).gb)
                    .isCloseTo(1000, within(1e-6));
        }
    }

    @Test
    void aReplacementOnAFreeLinkAddsOnlyWhatWasNotCountedAlready() {
        Placement placement = new Placement(
                List.of(new Placement.Part(0, 1, "b", List.of("a", "b"), List.of("b"))),
                new Placement.Reserved(Map.of("b", 4000L), Map.of("a>b", 1L)),
                0);
        Map<String, Event.Admit> line = new LinkedHashMap<>();
        for (int index = 0; index < 3; index++) {
            String id = "q" + index;
            Query query = query(id, "red").withReplaces(index == 0 ? null : "q" + (index - 1));
            line.put(
                    id,
                    new Event.Admit(
                            index + 2,
                            hour(1).plusSeconds(index == 2 ? 15 : 0),
                            id,
                            query,
                            new Decision.Admission(id, placement, 0, 1)));
        }
        Tally meter = new Tally(null, line::get);
        meter.add(new Event.Amend(1, hour(0), ClusterConfig.found(topology(0))));
        line.values().forEach(meter::add);

        assertThat(meter.accounts().get(Account.Key.of(Grouping.LINK, null, "a>b")).gb)
                .isEqualTo(10);
    }

    @Test
    void roomThatIsKeptAfterAReleaseCountsUntilItIsGivenUp() {
        Event.Admit admit = (Event.Admit) HISTORY.get(1);
        Tally meter = new Tally(null, id -> admit);
        List.of(
                        HISTORY.get(0),
                        admit,
                        new Event.Release(3, hour(2), "q1", Lease.State.CANCELLED, null),
                        new Event.Keep(4, hour(2), "q1", Map.of("c", 4000L, "c/gpus", 2000L)),
                        new Event.Keep(5, hour(5), "q1", Map.of("c", -4000L, "c/gpus", -2000L)))
                .forEach(meter::add);

        Account.Key key = Account.Key.of(Grouping.TENANT_SITE, "red", "c");
        UsageRow row = meter.accounts().get(key).since(new Account(), key, 0, hour(9).toEpochMilli(), Chronology.NONE);
        assertThat(row.coreHours()).isEqualTo(16);
        assertThat(row.resourceHours()).isEqualTo(Map.of("gpus", 6.0));
    }

    private static double total(int from, int to, Grouping by, ToDoubleFunction<UsageRow> figure) {
        return usage(from, to).rows(by).stream().mapToDouble(figure).sum();
    }

    private static Usage usage(int from, int to) {
        Map<Account.Key, Account> earlier = accountsAt(from);
        Usage usage = new Usage();
        accountsAt(to)
                .forEach((key, account) -> Optional.ofNullable(account.since(
                                earlier.getOrDefault(key, new Account()),
                                key,
                                hour(from).toEpochMilli(),
                                hour(to).toEpochMilli(),
                                Chronology.NONE))
                        .ifPresent(usage::add));
        return usage;
    }

    private static Map<Account.Key, Account> accountsAt(int hour) {
        Tally meter = new Tally(null, id -> null);
        HISTORY.stream().filter(event -> event.time().isBefore(hour(hour))).forEach(meter::add);
        return meter.accounts();
    }

    private static Event admit(String id, String tenant, int hour, double usd) {
        Placement placement = new Placement(
                List.of(new Placement.Part(0, 1, "c", List.of("a", "b", "c"), List.of("c"))),
                new Placement.Reserved(Map.of("c", 4000L), Map.of("a>b", 1L, "b>c", 1L)),
                usd);
        return new Event.Admit(0, hour(hour), id, query(id, tenant), new Decision.Admission(id, placement, 0, 1));
    }

    private static Query query(String id, String tenant) {
        return Query.of(id, 60, List.of(Input.of(List.of("a"), 8, 4)))
                .withTenant(tenant)
                .withLabels(Map.of("job", id));
    }

    private static Topology topology(double firstUsdPerGb) {
        return new Topology(
                List.of(new Site("a", "r", 1, 8), new Site("b", "r", 1, 8), new Site("c", "r", 1, 8)),
                List.of(new Link("a", "b", 10, firstUsdPerGb, 5), new Link("b", "c", 10, 0.5, 5)));
    }

    private static Instant hour(int hour) {
        return Instant.ofEpochSecond(3600L * hour);
    }
}
