package dev.tollgate.simulation.faults;

import static dev.tollgate.replay.world.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.simulation.invariants.Invariant;
import dev.tollgate.simulation.invariants.NoGuessing;
import dev.tollgate.simulation.invariants.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The caller's site lies between its cell's leader and the far site that its queries need. */
class EarlyProbesTest {
    private static final int LEADER = 0;
    private static final int CALLER = 3;
    private static final int FAR = 4;

    private final List<Request.Submit> scouted = new ArrayList<>();
    private Stage stage;
    private int ids;

    @Test
    void theProbeNoLongerGoesToTheLeaderAndBackFirst() {
        found(FeatureLevel.FOUR);
        long inOrder = waitOfAQuery();
        assertThat(scouted).isEmpty();
        found(FeatureLevel.LATEST);
        assertThat(inOrder - waitOfAQuery()).isBetween(58 * MILLISECOND, 62 * MILLISECOND);
    }

    @Test
    void aBusyAgentSendsNone() {
        found(FeatureLevel.LATEST);
        for (int query = 0; query < 300; query++) {
            stage.submit(query());
            stage.runFor(0.01);
        }
        assertThat(scouted).hasSize(10);
    }

    @Test
    void aSiteThatHasLostItsCoresIsNotProven() {
        found(FeatureLevel.LATEST);
        stage.world.setHealthyMillicores(FAR, 0);
        stage.submit(query());
        stage.runFor(3);
        assertThat(scouted).isNotEmpty();
        assertThat(stage.admitted).isEmpty();
    }

    @Test
    void echoesProveNothingForARequestWithoutTheirTicket() {
        found(FeatureLevel.LATEST);
        Request.Submit first = scoutedButLost();
        stage.runFor(0.19);
        stage.world.pauseAgent(FAR);
        stage.world.group(0).leader().request(new Request.Submit(first.query(), 5000), answer -> {});
        stage.runFor(3);
        assertThat(stage.admitted).isEmpty();
    }

    @Test
    void aRequestThatWasHeldUpOnItsWayCannotUseItsOldEchoes() {
        found(FeatureLevel.LATEST);
        Request.Submit late = scoutedButLost();
        stage.runFor(0.5);
        stage.world.pauseAgent(FAR);
        stage.world.group(0).leader().request(late, answer -> {});
        stage.runFor(3);
        assertThat(stage.admitted).isEmpty();
    }

    @Test
    void aLeaderThatCountsOneQuerysEchoesForTheNextIsCaught() {
        found(FeatureLevel.LATEST);
        stage.world.setTampering(PlantedBugs.inEchoes(echo -> echo.ticket() == null
                ? List.of(echo)
                : List.of(
                        echo,
                        new Message.Echo(
                                echo.epoch(),
                                echo.nonce(),
                                echo.from(),
                                echo.to(),
                                echo.healthyMillicores(),
                                null,
                                null,
                                null,
                                null,
                                echo.ticket() + 1))));
        stage.submit(query());
        stage.runFor(0.1);
        stage.world.pauseAgent(FAR);
        stage.submit(query());
        assertThatThrownBy(() -> stage.runFor(1))
                .isInstanceOf(Violation.class)
                .hasMessageContaining(NoGuessing.class.getSimpleName());
    }

    @Test
    void earlyEchoesComeThroughFaults() {
        Campaign campaign = Campaign.run(RandomTours.FIRST_SEED_WITH_EARLY_PROBES, 30, 2, done -> {});
        assertThat(campaign.failures()).isEmpty();
        assertThat(campaign.counts().get(Chronicle.EARLY)).isGreaterThan(20);
    }

    /** Its echoes reach the leader, and the request itself is for the test to deliver. */
    private Request.Submit scoutedButLost() {
        stage.world.setAddressing(group -> stage.world.group(1).leader());
        stage.world.ask(CALLER, 0, new Request.Submit(query(), 5000), answer -> {});
        stage.world.setAddressing(group -> group.leader());
        return scouted.get(0);
    }

    /** The one before it has brought a loan. */
    private long waitOfAQuery() {
        stage.submit(query());
        stage.runFor(1);
        long sentAt = stage.scheduler.now();
        stage.submit(query());
        stage.runFor(1);
        return stage.admitted.get(1).at() - sentAt;
    }

    private Query query() {
        Input input = new Input("", List.of("far"), 0, 0.01, 0, false, null, List.of("far"));
        return Query.builder("q" + ids++ + "@caller", 8, List.of(input))
                .computeSites(List.of("far"))
                .build();
    }

    private void found(int featureLevel) {
        List<String> home = List.of("leader", "second", "third", "caller");
        List<String> abroad = List.of("far", "farther", "farthest");
        Topology topology = new Topology(
                Stream.concat(home.stream(), abroad.stream())
                        .map(name -> new Site(name, "r", 10, 32))
                        .toList(),
                List.of(
                        new Link("leader", "second", 10, 0.01, 2),
                        new Link("leader", "third", 10, 0.01, 2),
                        new Link("leader", "caller", 10, 0.01, 60),
                        new Link("caller", "far", 10, 0.01, 100),
                        new Link("far", "farther", 10, 0.01, 2),
                        new Link("far", "farthest", 10, 0.01, 2)));
        List<Cell> cells =
                List.of(new Cell("home", home, home.subList(LEADER, CALLER)), new Cell("abroad", abroad, abroad));
        stage = new Stage(ClusterConfig.found(topology, cells).foundedAt(featureLevel), 1, Invariant.class);
        stage.world.probeEarly();
        stage.watch(new Watcher() {
            @Override
            public void probedEarly(Request.Submit submit) {
                scouted.add(submit);
            }
        });
        stage.runFor(3);
    }
}
