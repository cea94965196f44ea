package dev.tollgate.testbed.faults;

import dev.tollgate.client.ClientClock;
import dev.tollgate.client.Reservation;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Scripts on {@link NineSites} in which a tenant's budget, quota or guarantee is partly with a cell that is lost or far. */
final class TenantLosses {
    private static final String TENANT = "team";
    private static final double BUDGET_USD = 25;
    private static final double GUARANTEED_CORES = 80;

    static final TenantLimit BUDGET =
            new TenantLimit(TENANT, null, null, null, null, null, null, BUDGET_USD, null, Map.of());
    static final TenantLimit QUOTA = new TenantLimit(TENANT, 100.0, null, null);
    static final TenantLimit GUARANTEE =
            new TenantLimit(TENANT, null, null, null, null, null, null, null, null, Map.of("na1", GUARANTEED_CORES));

    private TenantLosses() {}

    /** It goes on asking until the fenced cell's loans are long over. The audit adds up the bills, by their day. */
    static void lostSpender(Stage stage) throws IOException, InterruptedException {
        Steps steps = ownedByNa(stage);
        int throughEu = 0;
        while (throughEu <= BUDGET_USD && spend(steps, "eu", 1).equals("admitted")) {
            throughEu++;
        }
        stage.verdict.require(throughEu >= BUDGET_USD - 1, "eu spends $" + throughEu);
        Fault death = steps.loseAndFence("eu");
        steps.moveAllOf("eu", "ap", 5);
        int throughNa = 0;
        for (long endUs = ClientClock.micros() + 115_000_000; ClientClock.micros() < endUs; stage.pass(0.5)) {
            throughNa += spend(steps, "na", 1).equals("admitted") ? 1 : 0;
        }
        stage.verdict.note("na spends $" + throughNa + " more");
        steps.reviveForTheAudit(death, "eu");
    }

    static void pausedBudgetOwner(Stage stage) throws IOException, InterruptedException {
        Steps steps = ownedByNa(stage);
        List<String> others = List.of("eu", "ap");
        others.forEach(region -> spend(steps, region, 0.002));
        stage.pass(3);
        Fault pause = stage.saboteur.pause(stage.replicas(steps.cell("na")));
        List<String> outcomes = new ArrayList<>();
        for (int round = 0; round < 20; round++) {
            others.forEach(region -> outcomes.add(spend(steps, region, 0.002)));
            stage.pass(2.5);
        }
        requireAllAdmitted(stage, outcomes, "local queries of $0.002");
        stage.endure(pause, 0);
    }

    static void cutOffQuotaOwner(Stage stage) throws IOException, InterruptedException {
        Steps steps = ownedByNa(stage);
        stage.pass(10);
        Fault cut = stage.saboteur.cutOff(NineSites.sitesOf("na"));
        List<String> outcomes = new ArrayList<>();
        for (int round = 0; round < 5; round++) {
            stage.pass(3);
            outcomes.add(steps.tryOut(steps.cores("na1", "na1", 1).withTenant(TENANT)));
        }
        requireAllAdmitted(stage, outcomes, "queries of one core in the quota's own region");
        stage.endure(cut, 0);
    }

    static void pausedBorrower(Stage stage) throws IOException, InterruptedException {
        Steps steps = NineSites.idle(stage);
        List<Reservation> held = new ArrayList<>();
        for (int query = 0; query < 2; query++) {
            held.add(steps.take(steps.cores("ap1", "na1", 1).withTenant(TENANT).withLeaseS(60)));
        }
        stage.pass(2);
        Fault pause = stage.saboteur.pause(stage.replicas(steps.cell("ap")));
        stage.pass(6);
        stage.verdict.note("other tenants take " + fill(steps, Query.DEFAULT_TENANT, held) + " cores");
        int cores = fill(steps, TENANT, held);
        stage.verdict.require(
                cores >= GUARANTEED_CORES - 2, "beside the 2 cores that it runs, the tenant gets " + cores);
        stage.endure(pause, 0);
        held.forEach(Reservation::close);
    }

    static void farGuarantee(Stage stage) throws IOException, InterruptedException {
        Steps steps = NineSites.idle(stage);
        List<String> outcomes = new ArrayList<>();
        for (String home : List.of("ap1", "eu1", "ap2", "eu2")) {
            steps.take(steps.cores("na1", "na1", NineSites.CORES).withTenant(TENANT))
                    .close();
            stage.pass(3);
            outcomes.add(steps.tryOut(steps.cores(home, "na1", NineSites.CORES).withTenant(TENANT)));
        }
        requireAllAdmitted(stage, outcomes, "queries from afar for the whole of an idle site");
    }

    private static Steps ownedByNa(Stage stage) throws IOException, InterruptedException {
        Steps steps = NineSites.idle(stage);
        steps.move("na", List.of(), List.of(TENANT), null);
        stage.pass(5);
        return steps;
    }

    private static String spend(Steps steps, String region, double usd) {
        return steps.tryOut(steps.transfer(region + 1, region + 1, region + 2, usd / NineSites.USD_PER_GB)
                .withTenant(TENANT));
    }

    /** Takes all that it can get of na1, and returns how many cores that is. */
    private static int fill(Steps steps, String tenant, List<Reservation> held) {
        int total = 0;
        for (int cores = 256; cores > 0; cores /= 2) {
            Reservation piece = steps.ask(steps.cores("na1", "na1", cores).withTenant(tenant));
            held.add(piece);
            total += piece.mayRun() ? cores : 0;
        }
        return total;
    }

    private static void requireAllAdmitted(Stage stage, List<String> outcomes, String what) {
        Map<String, Long> counts =
                outcomes.stream().collect(Collectors.groupingBy(outcome -> outcome, Collectors.counting()));
        stage.verdict.require(counts.keySet().equals(Set.of("admitted")), what + ": " + counts);
    }
}
