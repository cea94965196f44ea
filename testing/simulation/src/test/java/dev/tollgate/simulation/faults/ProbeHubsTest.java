package dev.tollgate.simulation.faults;

import static dev.tollgate.replay.world.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.simulation.invariants.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four cells, each a ring of eight sites. Every 10 ms, each cell has a query that crosses a link of the first cell's ring. */
class ProbeHubsTest {
    private static final int CELLS = 4;
    private static final int RING = 8;
    private static final int HUB = 2;

    private record Sent(int cell, int from, long at) {}

    private record Wait(int cell, int from, long micros) {}

    private final Map<String, Sent> sent = new HashMap<>();
    private final List<Wait> waits = new ArrayList<>();
    private final List<Sent> rejected = new ArrayList<>();
    private Stage stage;
    private boolean isNoted;
    private int surveys;
    private int crossings;
    private int spokes;
    private int queries;

    @Test
    void oneCrossingServesEveryCellAndTheOwnersQueriesWaitForNoOthers() {
        found(1, FeatureLevel.LATEST);
        traffic(1, RING);
        assertThat(waits).hasSize(100 * CELLS * RING);
        assertThat(crossings).as("of the ring, in rounds 16 ms apart").isBetween(40 * RING, 70 * RING);
        assertThat(waits).filteredOn(wait -> wait.cell == 0).allMatch(wait -> wait.micros < 30 * MILLISECOND);
    }

    @Test
    void noHubIsAskedUntilEveryNodeCanBeOne() {
        found(1, FeatureLevel.FOUR);
        traffic(0.5, 1);
        assertThat(waits).hasSize(50 * CELLS);
        assertThat(surveys).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.FIVE, FeatureLevel.SIX})
    void roundsFanOutOnlyOnceEveryAgentCanGatherThem(int level) {
        found(1, level);
        traffic(0.5, 1);
        assertThat(waits).hasSize(50 * CELLS);
        assertThat(surveys).isPositive();
        assertThat(spokes > 0).isEqualTo(level == FeatureLevel.SIX);
    }

    @Test
    void sitesThatAreFarApartHaveNoHub() {
        found(20, FeatureLevel.LATEST);
        traffic(0.5, 1);
        assertThat(waits).hasSize(50 * CELLS);
        assertThat(surveys).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {HUB, 5})
    void aDeadSiteTakesNoOtherWithItAndHubsGoOnWithoutIt(int dead) {
        found(1, FeatureLevel.LATEST);
        stage.world.setSiteDown(dead, true);
        traffic(4, 1);
        assertThat(rejected).isNotEmpty().allMatch(query -> query.from == dead || query.from == dead - 1);
        assertThat(waits).allMatch(wait -> wait.from != dead && wait.from != dead - 1);
        assertThat(waits).allMatch(wait -> wait.micros < 600 * MILLISECOND);

        traffic(0.5, 1);
        assertThat(surveys).isGreaterThan(40);
        assertThat(waits).isNotEmpty().allMatch(wait -> wait.micros < 150 * MILLISECOND);
    }

    @Test
    void aHubProvesNoLinkThatIsCutAndNoCoresThatAreLost() {
        found(1, FeatureLevel.LATEST);
        stage.world.network().setCut(4, 5, true);
        stage.world.setHealthyMillicores(7, 0);
        traffic(2, 1);
        assertThat(rejected).extracting(Sent::from).containsOnly(4, 6);
        assertThat(waits).extracting(Wait::from).containsOnly(0, 1, 2, 3, 5, 7);
    }

    @Test
    void aHubThatHearsNoSiteCostsNoQueryAndIsAskedEverLessOften() {
        found(1, FeatureLevel.LATEST);
        stage.world.setTampering(new Tampering() {
            @Override
            public Message.Echo echoed(Message.Echo echo) {
                return echo.findings() == null ? echo : ProbeHubSeedsTest.withFindings(echo, List.of());
            }
        });
        traffic(10, 1);
        assertThat(rejected).isEmpty();
        assertThat(waits).hasSize(1000 * CELLS);
        assertThat(waits).filteredOn(wait -> wait.micros > 200 * MILLISECOND).hasSizeLessThan(waits.size() / 10);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyPromiseHoldsWhileSitesAndLinksComeAndGo(long seed) {
        found(1, FeatureLevel.LATEST);
        FaultDice dice = new FaultDice(seed);
        for (int fault = 0; fault < 12; fault++) {
            int site = HUB + dice.below(RING - HUB);
            int kind = dice.below(3);
            long at = dice.below(4_000_000);
            stage.scheduler.after(at, () -> fail(site, kind, true));
            stage.scheduler.after(at + dice.below(600_000), () -> fail(site, kind, false));
        }
        traffic(5, 1);
        assertThat(surveys).isGreaterThan(100);
        assertThat(waits).hasSizeGreaterThan(400 * CELLS);
        stage.checkRecovery();
    }

    private void fail(int site, int kind, boolean isOn) {
        if (kind == 0) {
            stage.world.setSiteDown(site, isOn);
        } else if (kind == 1) {
            stage.world.network().setCut(site, (site + 1) % RING, isOn);
        } else if (isOn) {
            stage.world.pauseAgent(site);
        } else {
            stage.world.resumeAgent(site);
        }
    }

    private void found(double roundTripMs, int featureLevel) {
        List<Site> sites = new ArrayList<>();
        List<Link> links = new ArrayList<>();
        List<Cell> cells = new ArrayList<>();
        for (int cell = 0; cell < CELLS; cell++) {
            int first = cell * RING;
            List<String> names = IntStream.range(first, first + RING)
                    .mapToObj(site -> "s" + site)
                    .toList();
            for (int place = 0; place < RING; place++) {
                sites.add(new Site(names.get(place), "r" + cell, 100, 32));
                links.add(new Link(names.get(place), names.get((place + 1) % RING), 100, 0.01, roundTripMs));
            }
            if (cell > 0) {
                links.add(new Link("s0", names.get(0), 100, 0.01, 40));
            }
            cells.add(new Cell("c" + cell, names, names.subList(0, HUB + 1)));
        }
        stage = new Stage(
                ClusterConfig.found(new Topology(sites, links), cells).foundedAt(featureLevel), 1, Invariant.class);
        stage.world.setLeastForHubs(2);
        stage.watch(new Watcher() {
            @Override
            public void probed(LeaderProcess leader, Message.Probe probe) {
                surveys += probe.survey() == null ? 0 : 1;
            }

            @Override
            public void tourCrossed(int from, int to, Message.Probe probe) {
                crossings += from < RING && to == (from + 1) % RING ? 1 : 0;
                spokes += probe.spokes() == null ? 0 : 1;
            }

            @Override
            public void recorded(int cell, Event event) {
                if (event instanceof Event.Admit admit
                        && sent.containsKey(admit.query().id())) {
                    Sent query = sent.get(admit.query().id());
                    waits.add(new Wait(query.cell, query.from, stage.scheduler.now() - query.at));
                } else if (event instanceof Event.Reject reject
                        && sent.containsKey(reject.query().id())) {
                    rejected.add(sent.get(reject.query().id()));
                }
            }
        });
        stage.runFor(3);
        send(0.5, 1);
    }

    /** Notes what became of these queries, and the probes while they were sent. The traffic then goes on unnoted. */
    private void traffic(double seconds, int perCell) {
        waits.clear();
        rejected.clear();
        surveys = 0;
        crossings = 0;
        isNoted = true;
        send(seconds, perCell);
        int crossed = crossings;
        isNoted = false;
        send(0.6, 1);
        crossings = crossed;
        sent.clear();
    }

    private void send(double seconds, int perCell) {
        for (long step = Math.round(seconds * 100); step > 0; step--) {
            for (int place = 0; place < CELLS * perCell; place++, queries++) {
                int cell = queries % CELLS;
                int from = queries / CELLS % RING;
                List<String> ends = List.of("s" + from, "s" + (from + 1) % RING);
                Input input = new Input("", ends.subList(0, 1), 0.001, 0.01, 0, false, null, ends);
                String id = "q" + queries + "@s" + cell * RING;
                if (isNoted) {
                    sent.put(id, new Sent(cell, from, stage.scheduler.now()));
                }
                stage.submit(Query.builder(id, 1, List.of(input))
                        .computeSites(ends.subList(1, 2))
                        .leaseS(2)
                        .build());
            }
            stage.runFor(0.01);
        }
    }
}
