package dev.tollgate.cli;

import static dev.tollgate.client.BlockingClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.Target;
import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import dev.tollgate.replay.ReplaySummary;
import dev.tollgate.replay.Timeliness;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster decides queries under each kind of limit. The offline tools must then tell what it did. */
@Timeout(300)
class ReplayAgreesIT {
    private static final double BUDGET_CORE_S = 100;
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static TollgateClient client;
    private static final Set<String> ADMITTED = new HashSet<>();
    private static final Set<String> REFUSED = new HashSet<>();

    @BeforeAll
    @Timeout(900)
    static void decideAll() throws Exception {
        cluster = LocalCluster.up(
                folder.resolve("cluster"), Options.of(topology("finance")).withWan(false));
        client = TollgateClient.connect(ClientOptions.of(Target.urls(Target.of(cluster.nodes()))));
        // No budget may renew on the way.
        Poll.await(Duration.ofMinutes(6), () -> {
            ZonedDateTime now = ZonedDateTime.now(ZoneOffset.UTC);
            return now.minusSeconds(5).getDayOfYear() == now.plusMinutes(5).getDayOfYear();
        });

        admit(at("a", "quota", 20).withTenant("team"));
        refuse(at("a", "overQuota", 20).withTenant("team"));
        admit(at("a", "guaranteed", 10).withTenant("dash"));
        admit(withMemory(at("a", "memory", 1)));
        refuse(withMemory(at("a", "noMemory", 1)));
        admit(transfer("paid").withLabels(Map.of("kostentr\u00e4ger", "4711")));
        refuse(transfer("unpaid"));
        admit(at("a", "small", 1));
        admit(at("a", "grown", 5).withReplaces("small"));
        admit(at("a", "cut", 1).withTenant("brief"));
        admit(at("c", "full", 75));
        admit(at("c", "slowed", 100).toBuilder()
                .durationS(5)
                .finishWithinS(600.0)
                .build());
        refuse(at("c", "hopeless", 50).toBuilder()
                .durationS(5)
                .finishWithinS(8.0)
                .canSlow(false)
                .build());

        Query idle = at("b", "spare", 40).toBuilder()
                .tenant("idler")
                .durationS(1)
                .preemptible(true)
                .build();
        admit(idle);
        Poll.await(PATIENCE, () -> {
            await(client.request("POST", "/v1/queries/spare/speed", null, JsonNode.class));
            return events(Event.Spare.class).mapToDouble(Event.Spare::coreS).sum() > 3 * BUDGET_CORE_S;
        });
        await(client.complete("spare", null));
        Poll.await(PATIENCE, () -> await(client.quote(idle.withId("noHours"))) instanceof Decision.Rejection);
        refuse(idle.withId("noHours"));

        Poll.await(PATIENCE, () -> await(client.get("cut")).record().lease().state() == Lease.State.EXPIRED);
        await(client.complete("slowed", new Actual(null, null, null, 0.1)));
        Stream.of("small", "quota", "guaranteed", "memory", "paid", "grown", "full")
                .forEach(id -> await(client.complete(id, null)));
    }

    @AfterAll
    static void stop() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void aReplayOfTheHistoryAdmitsRefusesEndsAndBillsAlike() throws Exception {
        Launch.onCluster(folder, "history", "--out", "trace.jsonl").expect(0);
        Set<String> refused = new HashSet<>();
        Set<String> onTime = new HashSet<>();
        Map<String, Double> doneS = new HashMap<>();

        ReplaySummary summary = Replay.run(
                topology("finance"),
                folder.resolve("trace.jsonl"),
                ReplayOptions.named("tollgate"),
                new ReplayObserver() {
                    @Override
                    public void decided(TraceLine line, Decision decision, double atS) {
                        if (decision instanceof Decision.Rejection) {
                            refused.add(decision.id());
                        }
                    }

                    @Override
                    public void ended(TraceLine line, Placement placement, double hadS, double atS) {
                        doneS.put(line.query().id(), hadS);
                        if (Timeliness.isOnTime(line, placement, hadS, atS)) {
                            onTime.add(line.query().id());
                        }
                    }
                });

        assertThat(refused).isEqualTo(REFUSED);
        assertThat(doneS).containsOnlyKeys(ADMITTED).containsEntry("slowed", 0.1);
        assertThat(ADMITTED).filteredOn(id -> !onTime.contains(id)).containsExactly("cut");
        assertThat(summary.usd())
                .isPositive()
                .isCloseTo(
                        events(Event.Admit.class)
                                .mapToDouble(Event.Admit::billedUsd)
                                .sum(),
                        within(1e-9));
    }

    @Test
    void aTeamsBillsStayWithTheDepartmentOfTheirTime() throws Exception {
        Documents.write(folder.resolve("moved.json"), topology("sales"));
        Launch.onCluster(folder, "topology", "apply", "moved.json").expect(0);

        Launch.onCluster(folder, "usage", "--by", "department", "--out", "usage.json")
                .expect(0);

        assertThat(Json.STRICT.readTree(folder.resolve("usage.json").toFile()).get("rows"))
                .filteredOn(row -> row.get("usd").asDouble() > 0)
                .extracting(row -> row.get("tenant").asText())
                .containsExactly("finance");
    }

    @Test
    void aLabelIsFoundWithNoLocale() throws Exception {
        Stream<String> shell =
                Stream.of("bash", "-c", "LC_ALL=C exec \"$@\" --by $'label:kostentr\\xc3\\xa4ger'", "bash");

        assertThat(new Launch(folder, Stream.concat(shell, Launch.command("usage", "--dir", "cluster", "--csv")))
                        .expect(0))
                .contains("\"4711\"")
                .doesNotContain("No query");
        assertThat(Launch.onCluster(folder, "usage", "--by", "label:misspelt").expect(0))
                .contains("No query");
    }

    @Test
    void explainNamesABudgetAndNotMaxUsd() throws Exception {
        assertThat(Launch.onCluster(folder, "explain", "noHours").expect(0))
                .contains("left of a budget")
                .doesNotContain("max_usd");
    }

    @Test
    void whatIfRefusesAResourceThatNoSiteHas() throws Exception {
        Documents.write(folder.resolve("topology.json"), topology("finance"));
        Launch.onCluster(folder, "history", "--out", "all.jsonl").expect(0);

        assertThat(Launch.tollgate(
                                folder,
                                "what-if",
                                "--topology=topology.json",
                                "--trace=all.jsonl",
                                "--resource=a/memory=200")
                        .expect(2))
                .contains("'memory', which no site has");
    }

    private static Topology topology(String spendersParent) {
        Topology plain = Launch.THREE_SITES;
        return plain.withSites(plain.sites().stream()
                        .map(site -> site.withResources(Map.of("memory_gb", 100.0)))
                        .toList())
                .withTenants(List.of(
                        TenantLimit.named("dept").maxCores(40.0).build(),
                        TenantLimit.named("team").parent("dept").build(),
                        TenantLimit.named("dash")
                                .parent("dept")
                                .guaranteedCores(Map.of("a", 10.0))
                                .build(),
                        TenantLimit.named("finance").build(),
                        TenantLimit.named("sales").build(),
                        TenantLimit.named("spender")
                                .parent(spendersParent)
                                .maxDailyUsd(0.3)
                                .build(),
                        TenantLimit.named("brief").maxRunS(3.0).build(),
                        TenantLimit.named("idler")
                                .maxDailyCoreHours(BUDGET_CORE_S / 3600)
                                .build()));
    }

    /** It waits, since a probe that comes late rightly gets an impatient query refused. */
    private static void admit(Query query) {
        assertThat(await(client.submit(query.withMaxWaitS(120))).decision()).isInstanceOf(Decision.Admission.class);
        ADMITTED.add(query.id());
    }

    private static void refuse(Query query) {
        assertThat(await(client.submit(query)).decision()).isInstanceOf(Decision.Rejection.class);
        REFUSED.add(query.id());
    }

    private static Query at(String site, String id, double cores) {
        return Query.builder(id, 60, List.of(Input.of(List.of(site), 0, cores)))
                .computeSites(List.of(site))
                .value(1e9)
                .leaseS(600)
                .build();
    }

    private static Query withMemory(Query query) {
        return query.withInputs(List.of(query.inputs().get(0).withResources(Map.of("memory_gb", 60.0))));
    }

    /** It costs $0.20. */
    private static Query transfer(String id) {
        return at("a", id, 1).withTenant("spender").withInputs(List.of(Input.of(List.of("b"), 10, 1)));
    }

    private static <T> Stream<T> events(Class<T> type) {
        String cell = await(client.capacity()).cells().get(0).name();
        return await(client.events(cell, 0)).stream().filter(type::isInstance).map(type::cast);
    }
}
