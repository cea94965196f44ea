package dev.tollgate.testbed.faults;

import static dev.tollgate.client.BlockingClient.await;

import dev.tollgate.client.Reservation;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TenantLimitBuilder;
import dev.tollgate.model.Topology;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** In three cells of two sites, teams borrow an idle guarantee at na1. First a borrower's cell is lost, and then the site's own. */
final class Borrowing {
    private static final String SITE = "na1";
    private static final double GUARANTEE = NineSites.CORES / 2;
    /** Longer than spare may take to come back. */
    private static final double FAULT_S = 8;

    private final Stage stage;
    private final Steps steps;
    private final Followers followers;

    private Borrowing(Stage stage, Steps steps, Followers followers) {
        this.stage = stage;
        this.steps = steps;
        this.followers = followers;
    }

    static UnaryOperator<Conditions> estate() {
        List<Site> sites = Stream.of("na1", "na2", "eu1", "eu2", "ap1", "ap2")
                .map(name -> new Site(name, name.substring(0, 2), 1, (int) NineSites.CORES))
                .toList();
        List<Link> links = new ArrayList<>();
        for (int index = 0; index < sites.size(); index++) {
            Site site = sites.get(index);
            for (Site other : sites.subList(0, index)) {
                links.add(new Link(
                        site.name(), other.name(), 10, 0.02, site.region().equals(other.region()) ? 10 : 80));
            }
        }
        List<TenantLimit> tenants = List.of(
                tenant("finance").build(),
                tenant("tax")
                        .parent("finance")
                        .guaranteedCores(Map.of(SITE, GUARANTEE))
                        .build(),
                tenant("payroll").parent("finance").preemptible(true).build(),
                tenant("retail").preemptible(true).build());
        return asked -> asked.withTopology(new Topology(sites, links, tenants)).withPlainValues();
    }

    static void play(Stage stage) throws IOException, InterruptedException {
        Steps steps = NineSites.idle(stage);
        try (Followers followers = new Followers(stage)) {
            new Borrowing(stage, steps, followers).borrowThroughLosses();
            followers.judge();
        }
    }

    private void borrowThroughLosses() throws IOException, InterruptedException {
        Reservation cheap = reserve("retail", steps.cores("eu1", SITE, 48).withValue(1));
        Reservation dear = reserve("retail", steps.cores("ap1", SITE, 48).withValue(2));
        Reservation sibling = reserve(
                "payroll",
                steps.cores("eu2", SITE, NineSites.CORES).withValue(1).withCanSlow(true));
        Reservation outsider =
                reserve("retail", steps.cores("ap2", SITE, NineSites.CORES).withCanSlow(true));
        Poll.Condition siblingIsFirst = () -> coresOf(sibling) >= GUARANTEE && coresOf(outsider) > 0;
        expect("the idle guarantee goes to a sibling, before an outsider of any value", siblingIsFirst);

        Fault loss = stage.saboteur.kill(stage.replicas(steps.cell("eu")));
        stage.pass(2);
        try (Reservation owner =
                        reserve("tax", steps.cores("na2", SITE, GUARANTEE).withValue(1));
                Reservation urgent = reserve("default", steps.cores("na1", SITE, 80))) {
            stage.verdict.require(
                    owner.mayRun() && urgent.mayRun(),
                    "with the borrowers' cell lost, the owner is " + Steps.outcome(owner) + ", and an urgent query "
                            + Steps.outcome(urgent));
            expect("the less valuable job is stopped", cheap::preempted);
            stage.verdict.require(
                    cheap.lost().getNow("").contains("taken back"), cheap.lost().getNow("it is not told why"));
            stage.endure(loss, FAULT_S);
        }
        expect("its lease ends as cancelled", () -> isCancelled(cheap));
        expect("the guarantee is lent again", siblingIsFirst);

        stage.endure(stage.saboteur.kill(stage.replicas(steps.cell("na"))), FAULT_S);
        stage.verdict.require(
                dear.mayRun(),
                "the more valuable job outlives both losses. " + dear.lost().getNow(""));
        expect("the guarantee is still lent after the loss of the site's own cell", siblingIsFirst);
    }

    private Reservation reserve(String tenant, Query query) {
        return await(followers.reserve(query.withTenant(tenant).withLeaseS(60)));
    }

    private void expect(String what, Poll.Condition condition) throws IOException, InterruptedException {
        stage.verdict.require(Poll.until(Stage.EVENTUALLY, condition), what);
    }

    private boolean isCancelled(Reservation reservation) {
        QueryRecord record = await(stage.operator.get(reservation.id())).record();
        return record != null && record.lease() != null && record.lease().state() == Lease.State.CANCELLED;
    }

    private static double coresOf(Reservation reservation) {
        return reservation.speed().cores().getOrDefault(SITE, 0.0);
    }

    private static TenantLimitBuilder tenant(String name) {
        return new TenantLimit(name, null, null, null).toBuilder();
    }
}
