package dev.tollgate.analysis.billing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.formats.Json;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.ReplaySummary;
import dev.tollgate.replay.Timeliness;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A day has four queries: those of ana and ben cost $10 each, and ana's other two are free. */
class BillsTest {
    @Test
    void aBudgetThatIsJustEnoughRefusesNothing() {
        assertThat(month("{'name': 'ana', 'max_monthly_usd': 300}")).isEqualTo(new Totals(630, 0, 0, 100, List.of()));
    }

    @Test
    void aSpentBudgetRefusesOnlyItsTenantsQueriesThatCostMoney() {
        Totals month = month("{'name': 'ana', 'max_monthly_usd': 75}");
        assertThat(month.usd()).isCloseTo(75 + 300 + 30, within(1e-9));
        assertThat(month.refusedQueriesPercent()).isCloseTo(25 * 0.75, within(1e-9));
        assertThat(month.workPercent()).isCloseTo(100 - 25 * 0.75, within(1e-9));
    }

    @Test
    void unlistedTenantsShareOneBudgetAndTheTighterPeriodBinds() {
        Totals month = month("{'name': '*', 'max_monthly_usd': 450, 'max_daily_usd': 5}");
        assertThat(month.usd()).isCloseTo(150 + 30, within(1e-9));
        assertThat(month.overruns())
                .extracting(Totals.Overrun::tenant, Totals.Overrun::period, Totals.Overrun::wantedUsd)
                .containsExactly(tuple("*", BillingPeriod.DAY, 20.0));
    }

    @Test
    void aQueryThatGaveUpIsChargedInFullAndIsNotRefusedASecondTime() {
        Bills bills = bills("{'name': 'ana', 'max_monthly_usd': 300}");
        admit(bills, "ana", 10);
        run(bills, "ana", 10, 1);
        Timeliness halfMissed = new Timeliness(1, 50, 0, 50, 12);
        Totals month = bills.overMonth(
                new ReplaySummary(2, 2, 0, 100, 0, 20, 0, 0, 0, 0, Map.of(), 0, 0, 0, halfMissed), 30, 0);
        assertThat(month.usd()).isCloseTo(30 * 12 * 0.5, within(1e-9));
        assertThat(month.refusedPercent()).isCloseTo(50 + 50 * 0.5, within(1e-9));
    }

    @Test
    void whatAParentsBudgetRefusedIsWantedOfTheParentAndNotOfTheChild() {
        Bills bills =
                bills("{'name': 'dept', 'max_daily_usd': 10}, {'name': 'ana', 'parent': 'dept', 'max_daily_usd': 12}");
        admit(bills, "ana", 10);
        List<Decision.Blocker> budget =
                List.of(new Decision.Blocker(BillingPeriod.DAY.budgetName("dept"), 7_000_000, 0));
        bills.decided(line("ana"), new Decision.Rejection("q", "over_budget", true, null, budget, ""), 0);

        Totals month =
                bills.overMonth(new ReplaySummary(2, 1, 50, 50, 0, 10, 0, 0, 0, 0, Map.of(), 0, 0, 0, null), 30, 0);
        assertThat(month.overruns())
                .extracting(Totals.Overrun::tenant, Totals.Overrun::wantedUsd)
                .containsExactly(tuple("dept", 17.0));
        assertThat(month.usd()).isCloseTo(300, within(1e-9));
    }

    @Test
    void aReplacementPaysAndIsChargedOnlyWhatItAdds() {
        Bills bills = bills("{'name': 'ana', 'max_daily_usd': 4}");
        bills.decided(line("ana"), new Decision.Admission("q", placement(10), 0, 1), 4);

        assertThat(bills.ended(line("ana"), placement(10), 5, true)).isEqualTo(4);
        assertThat(bills.overMonth(new ReplaySummary(1, 1, 0, 100, 0, 4, 0, 0, 0, 0, Map.of(), 0, 0, 0, null), 30, 0))
                .isEqualTo(new Totals(120, 0, 0, 100, List.of()));
    }

    /** With $1 a day for the upkeep of copies. */
    private static Totals month(String limits) {
        Bills bills = bills(limits);
        admit(bills, "ana", 10);
        admit(bills, "ben", 10);
        admit(bills, "ana", 0);
        admit(bills, "ana", 0);
        return bills.overMonth(new ReplaySummary(4, 4, 0, 100, 0, 20, 0, 0, 0, 0, Map.of(), 0, 0, 0, null), 30, 1);
    }

    private static Bills bills(String limits) {
        String topology = "{'sites': [{'name': 'a', 'region': 'r', 'servers': 1, 'cores_per_server': 8}], 'links': [],"
                + " 'tenants': [" + limits + "]}";
        return new Bills(
                Estate.of(Json.parse(topology.replace('\'', '"').getBytes(StandardCharsets.UTF_8), Topology.class)));
    }

    private static TraceLine line(String tenant) {
        return new TraceLine(
                0, 5, Query.of("q", 5, List.of(Input.of(List.of("a"), 1, 4))).withTenant(tenant));
    }

    private static Placement placement(double usd) {
        return new Placement(List.of(), new Placement.Reserved(Map.of("a", 4000L), Map.of()), usd);
    }

    private static void admit(Bills bills, String tenant, double usd) {
        run(bills, tenant, usd, 5);
    }

    private static void run(Bills bills, String tenant, double usd, double doneS) {
        Placement placement = placement(usd);
        TraceLine line = line(tenant);
        bills.decided(line, new Decision.Admission("q", placement, 0, 1), usd);
        bills.ended(line, placement, doneS, doneS == line.runsS());
    }
}
