package dev.tollgate.cli;

import static dev.tollgate.cli.LinkLoad.nowS;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.deploy.layout.Exposure;
import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Link;
import dev.tollgate.model.Topology;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.testbed.wan.Cuts;
import dev.tollgate.testbed.wan.WanConfig;
import dev.tollgate.transport.ExposedFolder;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Full links on real processes, while nodes are killed, paused and cut off. It is timed, so CI leaves it out: see docs/relay.md.
 * The links are d to c, c to a and b to a.
 */
class SpareLinksTrial {
    private static final double RATE = 5e6;
    private static final double FLOOR = 0.3 * RATE;
    private static final double MOST_AHEAD_S = 0.25;
    private static final double MOST_BEHIND_S = 1;
    private static final long PHASE_MS = 6000;
    private static final List<String> LINKS = List.of("d>c", "c>a", "b>a");

    /** Each is named for its route. */
    private static final List<String> FLOORS = List.of("dca", "dc", "ca", "ba");

    private interface Action {
        void run() throws Exception;
    }

    private final SoftAssertions checks = new SoftAssertions();
    private LocalCluster cluster;
    private LinkLoad load;

    /** An emulated link that is faster than the topology says leaves it to the relays alone to keep to the rate. */
    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void noLinkPassesItsRateAndNoHealthyFloorIsStarved(int timesFaster, @TempDir Path folder) throws Exception {
        try (LocalCluster started = up(folder, timesFaster);
                LinkLoad counted = new LinkLoad(started)) {
            cluster = started;
            load = counted;
            say("== the emulated links are %d times as fast as the topology says", timesFaster);
            fillTheLinks();
            addTheFloors();
            String leader = leader();
            fault("killed the leader", "", () -> cluster.kill(leader), () -> cluster.restart(leader));
            String next = leader();
            fault("paused the leader", "", () -> cluster.pause(next), () -> cluster.resume(next));
            fault("killed a's agent", "", () -> cluster.kill("a-agent-1"), () -> cluster.restart("a-agent-1"));
            for (String site : List.of("d", "c", "a")) {
                String relay = site + "-relay-1";
                fault("killed " + relay, site, () -> cluster.kill(relay), () -> cluster.restart(relay));
                fault("paused " + relay, site, () -> cluster.pause(relay), () -> cluster.resume(relay));
            }
            fault(
                    "cut d>c",
                    "dc",
                    () -> cluster.wan().cut(Cuts.ofLinks("d>c")),
                    () -> cluster.wan().heal());
            String site = cluster.nodes().node(leader()).site();
            fault(
                    "cut off the leader's site, " + site,
                    site,
                    () -> cluster.wan().cut(Cuts.ofSites(site)),
                    () -> cluster.wan().heal());
        }
        checks.assertAll();
    }

    private void fillTheLinks() throws Exception {
        load.admit("far", "d", "a", RATE / 100, 1e9);
        load.admit("near", "b", "a", RATE / 100, 1e9);
        for (String id : FLOORS) {
            load.admit(id, id.substring(0, 1), readerOf(id), FLOOR, 1e6);
        }
        double startS = nowS();
        load.read("far", "a");
        load.read("near", "a");
        Thread.sleep(2 * PHASE_MS);
        for (String id : List.of("far", "near")) {
            double share = load.bytesPerS(id, startS + 3, nowS()) / RATE;
            say("%s has a floor of 1%%, and gets %.1f%% of its idle route", id, 100 * share);
            checks.assertThat(share).as(id).isBetween(0.85, 1.0);
        }
    }

    private void addTheFloors() throws Exception {
        double startS = nowS();
        Thread.sleep(200);
        for (String id : FLOORS) {
            load.read(id, readerOf(id));
        }
        Thread.sleep(PHASE_MS);
        for (String id : FLOORS) {
            double lateS = load.mostBehindS(id, FLOOR, startS + 0.15, nowS());
            double share = load.bytesPerS(id, startS + 2, nowS()) / FLOOR;
            say("the new floor %s starts %.2f s late, and then gets %.0f%%", id, lateS, 100 * share);
            checks.assertThat(lateS).as(id).isLessThan(MOST_BEHIND_S);
        }
    }

    /** {@code broken} is the site, or the link's two sites, that the fault takes out of a route. */
    private void fault(String name, String broken, Action begin, Action end) throws Exception {
        double startS = nowS();
        Thread.sleep(500);
        begin.run();
        Thread.sleep(PHASE_MS);
        end.run();
        Thread.sleep(2 * PHASE_MS);
        double settledS = nowS() - PHASE_MS / 1e3;

        Map<String, String> ahead = new TreeMap<>();
        for (String link : LINKS) {
            double aheadS = load.mostAheadS(link, RATE, startS, nowS());
            ahead.put(link, "%.2f".formatted(aheadS));
            checks.assertThat(aheadS).as(name + ": " + link).isLessThan(MOST_AHEAD_S);
        }
        Map<String, String> behind = new TreeMap<>();
        for (String id : FLOORS) {
            boolean healthy = broken.isEmpty() || !id.contains(broken);
            double behindS = load.mostBehindS(id, FLOOR, healthy ? startS : settledS, nowS());
            behind.put(healthy ? id : id + " afterwards", "%.2f".formatted(behindS));
            checks.assertThat(behindS).as(name + ": " + id).isLessThan(MOST_BEHIND_S);
        }
        double least = LINKS.stream()
                .mapToDouble(link -> load.bytesPerS(link, settledS, nowS()))
                .min()
                .orElseThrow();
        say(
                "%s. Seconds above the rate: %s. Below the floor: %s. The links are then %.0f%% full.",
                name, ahead, behind, 100 * least / RATE);
    }

    private String leader() throws Exception {
        URI capacity = URI.create(cluster.nodes().node("d-agent-1").url() + "/v1/capacity");
        try (InputStream body = capacity.toURL().openStream()) {
            return Json.parseReply(body.readAllBytes(), JsonNode.class)
                    .at("/cells/0/leader")
                    .asText();
        }
    }

    private static LocalCluster up(Path folder, int timesFaster) throws Exception {
        Path data = Files.createDirectory(folder.resolve("data"));
        try (RandomAccessFile file = new RandomAccessFile(data.resolve("file").toFile(), "rw")) {
            file.setLength(1L << 30);
        }
        List<ExposedFolder> folders = Stream.of("b", "c", "d")
                .map(site -> new ExposedFolder("t", site, data.toString(), null, null))
                .toList();
        LocalCluster cluster = LocalCluster.up(
                folder.resolve("cluster"),
                Options.of(topology(RATE)).withScale(1).withExposure(new Exposure(folders)));
        Path file = cluster.dir().resolve("config/wan.json");
        WanConfig wan = Documents.read(file, WanConfig.class);
        cluster.kill(LocalCluster.WAN);
        Documents.write(file, new WanConfig(wan.control(), topology(timesFaster * RATE), 1, wan.gates()));
        cluster.restart(LocalCluster.WAN);
        cluster.awaitReady(List.of(cluster.nodes().node("a-agent-1")));
        return cluster;
    }

    /** The link from b to c keeps a cell together when a is cut off, and is too dear for any query. */
    private static Topology topology(double bytesPerS) {
        double gbps = bytesPerS * 8 / 1e9;
        return new Topology(
                Launch.FOUR_SITES.sites(),
                List.of(
                        new Link("d", "c", gbps, 0.01, 20),
                        new Link("c", "a", gbps, 0.01, 80),
                        new Link("b", "a", gbps, 0.01, 20),
                        new Link("b", "c", gbps, 1000, 20)));
    }

    private static String readerOf(String route) {
        return route.substring(route.length() - 1);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static void say(String format, Object... values) {
        System.out.println(String.format(Locale.ROOT, format, values));
    }
}
