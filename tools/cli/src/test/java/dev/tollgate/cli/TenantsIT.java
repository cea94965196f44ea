package dev.tollgate.cli;

import static dev.tollgate.client.BlockingClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.Target;
import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tenants' limits and reports, in two cells that both decide for each tenant. The last test loses a cell. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TenantsIT {
    private static final TenantLimit ETL = new TenantLimit("etl", 20.0, null, null);
    private static final TenantLimit MOVER = new TenantLimit("mover", null, 1.0, null);
    private static final TenantLimit BIDDER = new TenantLimit("bidder", null, null, 2.0);
    private static final TenantLimit OTHERS = new TenantLimit("*", 8.0, null, null);
    private static final TenantLimit PROMISED =
            new TenantLimit("promised", null, null, null, null, null, null, null, 0.2, Map.of("b", 40.0));
    private static final Topology LIMITED = TwoRegions.withTenants(
            TwoRegions.TOPOLOGY,
            ETL,
            MOVER,
            OTHERS,
            BIDDER,
            PROMISED,
            TenantLimit.named("finance").maxRunning(3).build(),
            TenantLimit.named("team0").parent("finance").build(),
            TenantLimit.named("team1").parent("finance").maxRunS(500.0).build());

    /** For queries that must be admitted, since a probe or a loan that comes late rightly gets an impatient one refused. */
    private static final double PATIENT_S = 120;

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static TollgateClient client;

    @BeforeAll
    @Timeout(300)
    static void start() throws Exception {
        cluster = LocalCluster.up(folder.resolve("cluster"), Options.of(LIMITED).withWan(false));
        client = TollgateClient.connect(ClientOptions.of(Target.urls(Target.of(cluster.nodes()))));
    }

    @AfterAll
    static void stop() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    @Order(1)
    void twoCellsThatRaceForAQuotaGetExactlyAllOfIt() throws Exception {
        List<QueryRecord> held = race(i -> compute("etl" + i, "etl", i), 5);
        assertThat(await(client.submit(compute("neighbour", "bidder", 0).withMaxWaitS(PATIENT_S)))
                        .mayRun())
                .isTrue();
        CompletableFuture<QueryRecord> waiting =
                client.submit(compute("patient", "etl", 1).withMaxWaitS(120));
        await(client.complete(held.get(0).id(), null));
        assertThat(await(waiting).mayRun()).isTrue();
        assertThat(reason(compute("again", "etl", 0))).isEqualTo(Reasons.OVER_QUOTA);
        Stream.concat(held.stream(), Stream.of(await(waiting))).forEach(one -> await(client.cancel(one.id())));
    }

    @Test
    @Order(2)
    void bandwidthIsLimitedToo() throws Exception {
        race(i -> transfer("mover" + i, i), 2);
    }

    @Test
    @Order(3)
    void newNamesShareOneQuota() throws Exception {
        race(i -> compute("other" + i, "tenant" + i, i), 2).forEach(one -> await(client.cancel(one.id())));
    }

    @Test
    @Order(4)
    void aClaimedValueCountsOnlyUpToTheCap() {
        assertThat(threshold(compute("capped", "bidder", 1).withValue(1e9))).isEqualTo(2);
        assertThat(threshold(compute("modest", "bidder", 0).withValue(1.5))).isEqualTo(1.5);
    }

    @Test
    @Order(4)
    void guaranteedCoresAndABudgetHoldInBothCells() throws Exception {
        Input atB = new Input("", List.of("b"), 0, 40, 0, false, null, List.of("b"));
        Query large = Query.of("rival@c", 60, List.of(atB)).withTenant("bidder").withMaxWaitS(3);
        assertThat(await(client.submit(large.withMaxWaitS(PATIENT_S))).mayRun()).isTrue();
        assertThat(reason(large.withId("rival@a"))).isEqualTo(Reasons.NO_CAPACITY);
        assertThat(await(client.submit(
                                large.withId("own@c").withTenant("promised").withMaxWaitS(PATIENT_S)))
                        .mayRun())
                .isTrue();
        Stream.of("rival@c", "own@c").forEach(id -> await(client.cancel(id)));

        // The month's budget must not renew on the way.
        Poll.await(Duration.ofMinutes(2), () -> {
            ZonedDateTime now = ZonedDateTime.now(ZoneOffset.UTC);
            return now.minusSeconds(5).getMonth() == now.plusMinutes(1).getMonth();
        });
        for (int i = 0; i < 3; i++) {
            Query moving = transfer("spend" + i, i)
                    .withTenant("promised")
                    .withMaxWaitS(PATIENT_S)
                    .withLabels(Map.of("cost center", "R&D"));
            assertThat(await(client.submit(moving)).mayRun()).isTrue();
            await(client.complete(moving.id(), null));
        }
        assertThat(reason(transfer("spent", 1).withTenant("promised").withMaxWaitS(2)))
                .isEqualTo(Reasons.OVER_BUDGET);
    }

    @Test
    @Order(4)
    void aDepartmentsLimitBindsItsTeamsAndNoRunningTenantJoinsIt() throws Exception {
        List<QueryRecord> held = race(i -> compute("team" + i, "team" + i / 2 % 2, i), 3);

        assertThat(tollgate("topology", "show").expect(0))
                .containsPattern("finance +max_running +3 queries")
                .containsPattern("team1 +parent +finance");
        held.forEach(one -> await(client.cancel(one.id())));
        QueryRecord capped = await(client.submit(compute("short", "team1", 0).withMaxWaitS(120)));
        assertThat(capped.lease().remainingS()).isLessThan(500);
        await(client.cancel(capped.id()));

        assertThat(await(client.submit(compute("busy", "bidder", 1).withMaxWaitS(120)))
                        .mayRun())
                .isTrue();
        TenantLimit[] joined = LIMITED.tenants().stream()
                .map(one ->
                        one.equals(BIDDER) ? one.toBuilder().parent("finance").build() : one)
                .toArray(TenantLimit[]::new);
        Documents.write(folder.resolve("joined.json"), TwoRegions.withTenants(LIMITED, joined));
        assertThat(tollgate("topology", "apply", "joined.json").expect(2))
                .contains("tenants[3].parent", "under the quota running:finance");
    }

    @Test
    @Order(5)
    void theReportCountsWhatBothCellsDecided() throws Exception {
        tollgate("usage", "--by", "tenant,tenant-link", "--json", "--out", "usage.json")
                .expect(0);
        JsonNode rows =
                Json.STRICT.readTree(folder.resolve("usage.json").toFile()).get("rows");
        assertThat(rows)
                .filteredOn(row -> row.path("tenant").asText().equals("mover"))
                .allSatisfy(row -> assertThat(row.get("admitted").asInt()).isEqualTo(2))
                .allSatisfy(row -> assertThat(row.get("usd").asDouble()).isBetween(0.119, 0.121))
                .extracting(row -> row.path("place").asText())
                .containsExactly("", "b>a");
        tollgate("usage", "--by", "tenant", "--out", "usage.csv").expect(0);
        assertThat(Files.readString(folder.resolve("usage.csv"))).contains("\"etl\",,6,18,");
        tollgate("usage", "--by", "label:cost center", "--core-price", "*=1", "--out", "labels.csv")
                .expect(0);
        assertThat(Files.readAllLines(folder.resolve("labels.csv")))
                .hasSize(3)
                .anyMatch(line -> line.startsWith("\"label:cost center\",\"\",,3,0,") && line.contains("\"R&D\""));
    }

    @Test
    @Order(6)
    void aLostCellsQuotaIsNamedAndLiftingItIsTheCure() throws Exception {
        assertThat(tollgate("topology", "show").expect(0)).containsPattern("etl +max_cores +20 cores .* east");
        cluster.kill("east-replica-1", "east-replica-2", "east-replica-3");
        Poll.await(
                Duration.ofSeconds(60),
                () -> tollgate("fence", "east", "--stopped-for-good").process.waitFor() == 0);
        assertThat(tollgate("fence", "east").expect(0)).contains("cores:etl belongs to east", "east is fenced");
        Query large = Query.of("stranded@a", 60, List.of(Input.of(List.of("a"), 0, 19)))
                .withTenant("etl")
                .withValue(Query.MAX_VALUE);
        assertThat(reason(large)).isEqualTo(Reasons.UNREACHABLE);
        Documents.write(folder.resolve("lifted.json"), TwoRegions.withTenants(LIMITED, MOVER, BIDDER));
        tollgate("topology", "apply", "lifted.json").expect(0);
        assertThat(await(client.submit(large.withId("cured@a").withMaxWaitS(PATIENT_S)))
                        .mayRun())
                .isTrue();
    }

    @Test
    @Order(7)
    void commandsSayWhatToDoWithoutTheFencedCell() throws Exception {
        assertThat(tollgate("usage").expect(2)).contains("--without-cell east");
        assertThat(tollgate("usage", "--without-cell", "east").expect(0)).contains("etl");
        assertThat(tollgate("status", "--all").expect(0)).contains("fenced").doesNotContain("cores:etl");
        assertThat(tollgate("status", "gone@c").expect(2)).contains("east is fenced");
    }

    @Test
    @Order(8)
    void upLeavesTheFencedCellStopped() throws Exception {
        cluster.start(line -> {});
        assertThat(cluster.running("east-replica-1")).isFalse();
    }

    /** Sends 20 at once, through both cells. They wait until those that fit are in, and each cell has refused one more. */
    private static List<QueryRecord> race(IntFunction<Query> queries, int fitting) throws Exception {
        List<CompletableFuture<QueryRecord>> sent = IntStream.range(0, 20)
                .mapToObj(i -> client.submit(queries.apply(i).withMaxWaitS(PATIENT_S)))
                .toList();
        Poll.await(
                Duration.ofMinutes(1),
                () -> sent.stream().filter(CompletableFuture::isDone).count() >= fitting);
        for (int turn = 20; turn < 22; turn++) {
            assertThat(reason(queries.apply(turn).withMaxWaitS(3))).isEqualTo(Reasons.OVER_QUOTA);
        }
        IntStream.range(0, 20)
                .filter(i -> !sent.get(i).isDone())
                .forEach(i -> await(client.cancel(queries.apply(i).id())));
        List<QueryRecord> records = sent.stream().map(CompletableFuture::join).toList();
        assertThat(records)
                .filteredOn(record -> !record.mayRun())
                .extracting(record -> ((Decision.Rejection) record.decision()).reason())
                .hasSize(20 - fitting)
                .containsOnly(Reasons.CANCELLED);
        return records.stream().filter(QueryRecord::mayRun).toList();
    }

    /** Four cores, at the site of one cell or the other. */
    private static Query compute(String name, String tenant, int turn) {
        return Query.of(name + "@" + site(turn), 60, List.of(Input.of(List.of(site(turn)), 0, 4)))
                .withTenant(tenant)
                .withLeaseS(600);
    }

    /** 0.4 Gbit/s from b to a. */
    private static Query transfer(String name, int turn) {
        List<Input> inputs = List.of(Input.of(List.of("b"), 3, 1));
        return Query.builder(name + "@" + site(turn), 60, inputs)
                .tenant("mover")
                .leaseS(600)
                .computeSites(List.of("a"))
                .build();
    }

    private static String site(int turn) {
        return turn % 2 == 0 ? "a" : "c";
    }

    private static String reason(Query query) {
        return ((Decision.Rejection) await(client.submit(query)).decision()).reason();
    }

    private static double threshold(Query query) {
        return ((Decision.Admission)
                        await(client.submit(query.withMaxWaitS(PATIENT_S))).decision())
                .threshold();
    }

    private static Launch tollgate(Object... arguments) throws IOException {
        return Launch.onCluster(folder, arguments);
    }
}
