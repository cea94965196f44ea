package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.simulation.invariants.Invariant;
import dev.tollgate.simulation.invariants.NoGuessing;
import dev.tollgate.simulation.invariants.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One cell of 40 sites in a ring. A burst of queries uses every site, and the link from each to the next. */
class ProbeToursTest {
    private static final int SITES = 40;

    private final Map<String, Long> waits = new HashMap<>();
    private final List<String> rejected = new ArrayList<>();

    /** The probes and echoes of each round. A burst's is the first. */
    private final NavigableMap<Long, Integer> messages = new TreeMap<>();

    private Stage stage;
    private long sentAt;
    private int bursts;

    @Test
    void aLargeRoundTakesAFewProbesAndEchoes() {
        found(0.5, FeatureLevel.LATEST);
        burst(0.1);
        assertThat(waits).hasSize(SITES);
        assertThat(messages.firstEntry().getValue()).isLessThanOrEqualTo(SITES / 2);
    }

    @Test
    void untilEveryNodeCanPassAProbeOnEachSiteAndLinkAnswersForItself() {
        found(0.5, FeatureLevel.FOUR);
        burst(0.1);
        assertThat(waits).hasSize(SITES);
        assertThat(messages.firstEntry().getValue()).isEqualTo(3 * SITES);
    }

    @Test
    void noQueryWaitsForATourOverSlowLinks() {
        found(20, FeatureLevel.FOUR);
        burst(1);
        Map<String, Long> alone = new HashMap<>(waits);
        found(20, FeatureLevel.LATEST);
        burst(1);
        assertThat(waits).hasSize(SITES);
        waits.forEach((site, wait) -> assertThat(wait).isLessThan(alone.get(site) + 20 * Scheduler.MILLISECOND));
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 14, 20, 31})
    void aDeadSiteOnATourDelaysTheOthersButTakesNoneWithIt(int dead) {
        found(0.5, FeatureLevel.LATEST);
        stage.world.setSiteDown(dead, true);
        burst(0.45);
        assertThat(waits).hasSize(SITES - 2).doesNotContainKeys("s" + dead, "s" + (dead - 1));
        stage.runFor(3);
        assertThat(rejected).containsExactlyInAnyOrder("s" + dead, "s" + (dead - 1));

        burst(0.1);
        assertThat(waits).as("once it is known to be dead").hasSize(SITES - 2);
    }

    @Test
    void aTourProvesNoLinkThatIsCutAndNoCoresThatAreLost() {
        found(0.5, FeatureLevel.LATEST);
        stage.world.network().setCut(14, 15, true);
        stage.world.setHealthyMillicores(25, 10);
        burst(3);
        assertThat(rejected).containsExactlyInAnyOrder("s14", "s24");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyPromiseHoldsWhileSitesAndLinksComeAndGo(long seed) {
        found(0.5, FeatureLevel.LATEST);
        FaultDice dice = new FaultDice(seed);
        for (int round = 0; round < 20; round++) {
            int site = 5 + dice.below(SITES - 10);
            boolean wholeSite = dice.below(2) == 0;
            stage.scheduler.after(dice.below(20_000), () -> fail(site, wholeSite, true));
            stage.scheduler.after(20_000 + dice.below(800_000), () -> fail(site, wholeSite, false));
            burst(0.3);
        }
        stage.runFor(3);
        assertThat(stage.admitted).hasSizeGreaterThan(15 * SITES);
        stage.checkRecovery();
    }

    @Test
    void aLeaderThatMakesUpAStopOfATourIsCaught() {
        found(0.5, FeatureLevel.LATEST);
        stage.world.network().setCut(14, 15, true);
        stage.world.setTampering(PlantedBugs.inEchoes(echo -> {
            List<Message.Visit> behind = List.of(new Message.Visit("s14", Long.MAX_VALUE, null, null));
            return List.of(
                    echo,
                    new Message.Echo(
                            echo.epoch(), echo.nonce(), "s15", "s15", Long.MAX_VALUE, null, null, behind, null, null));
        }));
        assertThatThrownBy(() -> burst(1))
                .isInstanceOf(Violation.class)
                .hasMessageContaining(NoGuessing.class.getSimpleName());
    }

    @Test
    void aSiteMayMoveWhileItsProbeWaitsForTheNextRound() {
        // The sweep must not fall between the move and the round.
        for (int afterMs = 0; afterMs <= 100; afterMs += 10) {
            Regions regions = new Regions();
            regions.stage.world.setProbeWeight(500);
            regions.stage.runFor(0.1 + afterMs / 1000.0);
            regions.stage.submit(regions.pinned(Regions.NA, "na0", 1));
            regions.stage.runFor(0.002);
            regions.stage.submit(regions.pinned(Regions.NA, "na1", 1).withMaxWaitS(4));
            regions.stage.runFor(0.002);
            Request move = new Request.Assign(
                    "ap",
                    new Assignment(false, List.of("na1"), List.of(), null, null),
                    regions.estate().charter().version());
            regions.stage.world.group(Regions.NA).leader().request(move, answer -> {});
            regions.stage.runFor(5);
            assertThat(regions.estate().cellOfSite(regions.estate().siteIndex("na1")))
                    .isEqualTo(Regions.AP);
            assertThat(regions.stage.admitted).hasSize(2);
        }
    }

    private void fail(int site, boolean wholeSite, boolean down) {
        if (wholeSite) {
            stage.world.setSiteDown(site, down);
        } else {
            stage.world.network().setCut(site, site + 1, down);
        }
    }

    private void found(double roundTripMs, int featureLevel) {
        List<Site> sites = IntStream.range(0, SITES)
                .mapToObj(site -> new Site("s" + site, "r", 1, 32))
                .toList();
        List<Link> links = IntStream.range(0, SITES)
                .mapToObj(site -> new Link("s" + site, "s" + (site + 1) % SITES, 10, 0.01, roundTripMs))
                .toList();
        stage = new Stage(new Topology(sites, links), 1, 1, Invariant.class, featureLevel);
        stage.runFor(3.01);
        stage.watch(new Watcher() {
            @Override
            public void probed(LeaderProcess leader, Message.Probe probe) {
                messages.merge(probe.nonce(), 1, Integer::sum);
            }

            @Override
            public void received(LeaderProcess leader, Message message) {
                messages.merge(((Message.Echo) message).nonce(), 1, Integer::sum);
            }

            @Override
            public void recorded(int cell, Event event) {
                if (event instanceof Event.Admit admit) {
                    waits.put(admit.query().inputs().get(0).sites().get(0), stage.scheduler.now() - sentAt);
                } else if (event instanceof Event.Reject reject) {
                    rejected.add(reject.query().inputs().get(0).sites().get(0));
                }
            }
        });
    }

    /** The waits and the rejections are noted by the site that a query reads at. */
    private void burst(double seconds) {
        waits.clear();
        rejected.clear();
        messages.clear();
        sentAt = stage.scheduler.now();
        bursts++;
        for (int site = 0; site < SITES; site++) {
            List<String> ends = List.of("s" + site, "s" + (site + 1) % SITES);
            Input input = new Input("", ends.subList(0, 1), 0.01, 0.1, 0, false, null, ends);
            stage.submit(Query.builder("q" + bursts + "-" + site + "@s0", 8, List.of(input))
                    .computeSites(ends.subList(1, 2))
                    .leaseS(5)
                    .build());
        }
        stage.runFor(seconds);
    }
}
