package dev.tollgate.cli;

import static dev.tollgate.cli.LinkLoad.nowS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.deploy.layout.Exposure;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Link;
import dev.tollgate.model.Topology;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.testbed.wan.Cuts;
import dev.tollgate.testbed.wan.WanConfig;
import dev.tollgate.transport.ExposedFolder;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Full links on real processes, while relays are killed, paused and cut off. The links are d to c and c to a. They are
 * emulated ten times as fast as the topology says, so only the relays keep them to their rate. It asserts no speed.
 */
class SpareLinksTrialIT {
    private static final double RATE = 5e6;
    private static final double FLOOR = 0.3 * RATE;

    /** As in docs/relay.md: 0.2 s, and 64 KiB for each of the three floors on a link. */
    private static final double MOST_AHEAD_S = 0.2 + 3 * 65_536 / RATE;

    private static final List<String> LINKS = List.of("d>c", "c>a");

    /** Each is named for its route. Their ranks are worse than that of the read which fills the links. */
    private static final List<String> FLOORS = List.of("dca", "dc", "ca");

    private interface Action {
        void run() throws Exception;
    }

    private LinkLoad load;

    @Test
    void noLinkPassesItsRateAndNoHealthyFloorIsStarved(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster = up(folder);
                LinkLoad counted = new LinkLoad(cluster)) {
            load = counted;
            load.admit("filling", "d", "a", RATE / 100, 1e9);
            for (String id : FLOORS) {
                load.admit(id, id.substring(0, 1), readerOf(id), FLOOR, 1e6);
            }
            phase("spare fills the route", () -> {
                load.read("filling", "a");
                awaitSpare();
            });
            phase("the floors begin", () -> {
                for (String id : FLOORS) {
                    load.read(id, readerOf(id));
                }
                awaitFloors(FLOORS);
            });
            fault(
                    "d>c is cut",
                    "ca",
                    () -> cluster.wan().cut(Cuts.ofLinks("d>c")),
                    () -> cluster.wan().heal());
            fault("a is paused", "dc", () -> cluster.pause("a-relay-1"), () -> cluster.resume("a-relay-1"));
            fault("d is killed", "ca", () -> cluster.kill("d-relay-1"), () -> cluster.restart("d-relay-1"));
        }
    }

    /** The fault lasts until the floor whose route it spares has been served for a while. */
    private void fault(String name, String healthyFloor, Action begin, Action end) throws Exception {
        phase(name, () -> {
            begin.run();
            awaitFloors(List.of(healthyFloor));
            end.run();
            awaitFloors(FLOORS);
            awaitSpare();
        });
    }

    private void phase(String name, Action steps) throws Exception {
        double startS = nowS();
        steps.run();
        for (String link : LINKS) {
            double aheadS = load.mostAheadS(link, RATE, startS, nowS());
            System.out.printf(
                    Locale.ROOT,
                    "%s: %s is %.0f%% full, and at most %.2f s ahead of its rate%n",
                    name,
                    link,
                    100 * load.bytesPerS(link, startS, nowS()) / RATE,
                    aheadS);
            assertThat(aheadS)
                    .as("%s: seconds by which %s ran ahead", name, link)
                    .isLessThan(MOST_AHEAD_S);
        }
    }

    /** Until each has moved three seconds of its floor, which is more than the route's buffers hold. */
    private void awaitFloors(List<String> ids) throws Exception {
        Map<String, Long> before = ids.stream().collect(Collectors.toMap(id -> id, load::readBytes));
        await("the floors " + ids, () -> ids.stream().allMatch(id -> load.readBytes(id) - before.get(id) > 3 * FLOOR));
    }

    /** Until the filling read is a second of the link ahead of its floor. */
    private void awaitSpare() throws Exception {
        double startS = nowS();
        long before = load.readBytes("filling");
        await("spare", () -> load.readBytes("filling") - before > RATE + (nowS() - startS) * RATE / 100);
    }

    private static void await(String what, BooleanSupplier condition) throws InterruptedException {
        for (double endS = nowS() + 180; !condition.getAsBoolean(); Thread.sleep(50)) {
            assertThat(nowS()).as("the wait for %s", what).isLessThan(endS);
        }
    }

    private static LocalCluster up(Path folder) throws Exception {
        Path data = Files.createDirectory(folder.resolve("data"));
        try (RandomAccessFile file = new RandomAccessFile(data.resolve("file").toFile(), "rw")) {
            file.setLength(1L << 30);
        }
        List<ExposedFolder> folders = Stream.of("c", "d")
                .map(site -> new ExposedFolder("t", site, data.toString(), null, null))
                .toList();
        LocalCluster cluster = LocalCluster.up(
                folder.resolve("cluster"),
                Options.of(topology(RATE)).withScale(1).withExposure(Exposure.of(folders)));
        Path file = cluster.dir().resolve("config/wan.json");
        WanConfig wan = Documents.read(file, WanConfig.class);
        cluster.kill(LocalCluster.WAN);
        Documents.write(file, new WanConfig(wan.control(), topology(10 * RATE), 1, wan.gates()));
        cluster.restart(LocalCluster.WAN);
        cluster.awaitReady(List.of(cluster.nodes().node("a-agent-1")));
        return cluster;
    }

    private static Topology topology(double bytesPerS) {
        double gbps = bytesPerS * 8 / 1e9;
        return new Topology(
                Launch.FOUR_SITES.sites(),
                List.of(
                        new Link("d", "c", gbps, 0.01, 20),
                        new Link("c", "a", gbps, 0.01, 40),
                        new Link("b", "a", gbps, 0.01, 20),
                        new Link("b", "c", gbps, 1000, 20)));
    }

    private static String readerOf(String route) {
        return route.substring(route.length() - 1);
    }
}
