package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.Target;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.testbed.load.Load;
import dev.tollgate.testbed.load.LoadOptions;
import dev.tollgate.testbed.load.LoadReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every kind of change, made with the command while two cells are under more load than they can admit. */
class TopologyIT {
    private static final int PER_SECOND = 20;
    private static final int LONGEST_S = 400;

    @TempDir
    Path folder = Path.of("");

    private Topology topology = TwoRegions.TOPOLOGY;

    @Test
    @Timeout(LONGEST_S)
    void theEstateChangesUnderLoadAndKeepsItsPromises() throws Exception {
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), Options.of(topology));
                BlockingClient client = TollgateClient.connect(
                                ClientOptions.of(Target.urls(Target.of(cluster.nodes()))))
                        .blocking()) {
            try {
                Decision atRetired = changeUnderLoad(cluster, client);
                tollgate("down").expect(0);
                tollgate("up", "--topology", "edited.json").expect(0);
                assertThat(tollgate("status", atRetired.id()).expect(0)).contains("was admitted at d");
                assertThat(show()).contains("Version 6.").containsPattern("d +east +east +retired");
                refuseAStaleFile();
            } finally {
                cluster.killAll();
            }
        }
    }

    private void refuseAStaleFile() throws Exception {
        tollgate("topology", "show", "--out", "first.json").expect(0);
        String saved = Files.readString(folder.resolve("first.json"));
        Files.writeString(folder.resolve("first.json"), saved.replaceFirst("\\{", "{\"admission_usd\": 3,"));
        Files.writeString(folder.resolve("second.json"), saved.replaceFirst("\\{", "{\"admission_usd\": 5,"));
        assertThat(tollgate("topology", "apply", "first.json").expect(0)).contains("Version 7 is in force.");
        assertThat(tollgate("topology", "apply", "first.json").expect(0)).contains("is this topology already");

        String stale = "is 6 in second.json, but version 7 is in force";
        assertThat(tollgate("topology", "apply", "second.json").expect(2)).contains(stale);
        assertThat(tollgate("cell", "add", "south", "--sites", "c", "--topology", "second.json")
                        .expect(2))
                .contains(stale);
        assertThat(tollgate("topology", "apply", "second.json", "--base-version", 7)
                        .expect(0))
                .contains("Version 8 is in force.");
    }

    private Decision changeUnderLoad(LocalCluster cluster, BlockingClient client) throws Exception {
        Load load = new Load(new LoadOptions(Target.of(cluster.nodes()), LONGEST_S));
        FutureTask<LoadReport> traffic = new FutureTask<>(() -> load.run(trace().iterator()));
        new Thread(traffic).start();
        Decision atRetired;
        try {
            addSite(client);
            changeCapacitiesAndPrices(client);
            atRetired = drainAndRetire(client);
        } finally {
            load.stop();
        }
        LoadReport report = traffic.get();
        assertThat(report.passed()).as(String.join("\n", report.lines())).isTrue();
        assertThat(List.of(report.admitted(), report.rejected())).allMatch(count -> count > 0);
        assertThat(report.leasesLost()).isZero();
        return atRetired;
    }

    private void addSite(BlockingClient client) throws Exception {
        edit(TwoRegions.withSite(topology, new Site("d", "east", 10, 10), new Link("c", "d", 10, 0.02, 10)));
        assertThat(apply("--dry-run").expect(0)).contains("d joins the cell east", "Nothing was changed.");
        assertThat(client.capacity().resources()).noneMatch(one -> one.name().equals("d"));
        tollgate("up", "--topology", "edited.json", "--extend").expect(0);
        assertThat(apply("--base-version", 1).expect(0)).contains("Version 2 is in force.");
        assertThat(placement(client, Launch.queryFrom("d", "new@d")).reserved().kbps())
                .containsKey("d>c");
        client.cancel("new@d");
    }

    private void changeCapacitiesAndPrices(BlockingClient client) throws Exception {
        edit(TwoRegions.withLink(topology, new Link("a", "d", 10, 0.001, 20)));
        edit(TwoRegions.withLink(topology, new Link("a", "b", 1, 0.05, 10)));
        edit(TwoRegions.withChanged(topology, "a", 2, Site.State.ACTIVE));
        edit(TwoRegions.withChanged(topology, "c", 12, Site.State.ACTIVE));
        assertThat(apply("--base-version", 1).expect(2)).contains("version 2 is in force");
        tollgate("up", "--topology", "edited.json", "--extend").expect(0);
        assertThat(apply("--wait", 120).expect(0))
                .containsPattern("link a and b +usd_per_gb b>a +0.02 +0.05")
                .containsPattern("\n  a +[0-9.]+ cores +[0-9]+% +20 cores")
                .contains("Everything has drained");
        assertThat(client.capacity().resources())
                .filteredOn(one -> one.name().equals("a"))
                .singleElement()
                .matches(one -> one.capacity() == 20_000 && one.reserved() + one.lentIdle() <= 20_000);
        Placement overNewLink = placement(client, Launch.queryFrom("d", "cheap@d"));
        assertThat(overNewLink.reserved().kbps()).containsOnlyKeys("d>a");
        assertThat(overNewLink.usd()).isBetween(0.0009, 0.0011);
        client.cancel("cheap@d");
    }

    /** The other cell holds the last query at the site, so it is a loan that must come back. */
    private Decision drainAndRetire(BlockingClient client) throws Exception {
        Decision own = client.submit(Launch.queryFrom("d", "own@d")).decision();
        client.cancel("own@d");
        placement(client, Launch.queryFrom("d", "last@a"));
        edit(TwoRegions.withChanged(topology, "d", 10, Site.State.DRAINING));
        assertThat(apply("--wait", 2).expect(1)).contains("not drained after 2 s", "d: 1 cores to go");
        assertThat(client.renew("last@a").mayRun()).isTrue();
        client.complete("last@a", null);
        assertThat(apply("--wait", 120).expect(0)).contains("Version 4 is this topology already.");
        assertThat(show()).containsPattern("d +east +east +draining +0 cores +0 cores +empty, but its links are open");

        Query reader = readerOfD("reader@d");
        assertThat(placement(client, reader).reserved().millicores()).doesNotContainKey("d");
        client.cancel(reader.id());
        edit(TwoRegions.withChanged(topology, "b", 10, Site.State.DRAINING));
        assertThat(apply("--wait", 120).expect(0)).contains("A replica of west was founded at b");
        edit(TwoRegions.withChanged(topology, "b", 10, Site.State.ACTIVE));
        edit(TwoRegions.withChanged(topology, "d", 10, Site.State.RETIRED));
        apply("--wait", 120).expect(0);
        assertThat(show()).contains("empty, and so are its links");
        assertThat(tollgate("status", "--all").expect(0).lines().dropWhile(line -> !line.endsWith("closed")))
                .as("the site and both directions of its two links, after all that is open")
                .hasSize(5)
                .allMatch(line -> line.endsWith("closed"));
        assertThat(client.submit(readerOfD("late@d").withMaxWaitS(0)).decision())
                .isInstanceOf(Decision.Rejection.class);
        assertThat(client.submit(Launch.queryFrom("d", "own@d")).decision()).isEqualTo(own);
        tollgate("up", "--topology", "edited.json", "--extend").expect(0);
        return own;
    }

    private static Query readerOfD(String id) {
        return Query.of(id, 60, List.of(Input.of(List.of("d"), 0.1, 1)))
                .withValue(Query.MAX_VALUE)
                .withMaxWaitS(120);
    }

    private static Placement placement(BlockingClient client, Query query) {
        Decision decision = client.submit(query).decision();
        assertThat(decision).isInstanceOf(Decision.Admission.class);
        return ((Decision.Admission) decision).placement();
    }

    /** It asks for about 400 cores, none of them at d, which is left to the test's own queries. */
    private static Stream<TraceLine> trace() {
        Random random = new Random(1);
        List<String> sites = List.of("a", "b", "c");
        return IntStream.range(0, LONGEST_S * PER_SECOND).mapToObj(i -> {
            Input input = Input.of(List.of(sites.get(random.nextInt(3))), 0.1, 1 + random.nextInt(19));
            String id = "q" + i + "@" + sites.get(random.nextInt(3));
            Query query = Query.builder(id, 2, List.of(input))
                    .tenant("t")
                    .computeSites(sites)
                    .build();
            return new TraceLine((double) i / PER_SECOND, random.nextDouble(4), query);
        });
    }

    private void edit(Topology edited) throws IOException {
        topology = edited;
        Documents.write(folder.resolve("edited.json"), edited);
    }

    private String show() throws IOException, InterruptedException {
        return tollgate("topology", "show").expect(0);
    }

    private Launch apply(Object... options) throws IOException {
        return tollgate(Stream.concat(Stream.of("topology", "apply", "edited.json"), Stream.of(options))
                .toArray());
    }

    private Launch tollgate(Object... arguments) throws IOException {
        return Launch.onCluster(folder, arguments);
    }
}
