package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.status.CellReport;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Watcher;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three regions of 100 sites, each around a hub. The first region's leader is watched. */
class SparseProbesTest {
    private final Stage stage = new Stage(threeStars(), 3, 1);
    private final List<String> echoes = new ArrayList<>();

    @BeforeEach
    void settle() {
        stage.runFor(3);
        stage.watch(new Watcher() {
            @Override
            public void received(LeaderProcess leader, Message message) {
                if (leader.cell() == 0
                        && message instanceof Message.Echo echo
                        && echo.from().equals(echo.to())) {
                    echoes.add(echo.to());
                }
            }
        });
    }

    @Test
    void aLeaderWatchesItsOwnSitesAndThoseInUseAndStillProvesTheDate() {
        stage.submit(RandomQueries.pinned("q@a0", "b7", 1).withLeaseS(60));
        stage.runFor(20);
        assertThat(echoes).filteredOn("a7"::equals).hasSizeGreaterThan(60);
        assertThat(echoes).filteredOn("b7"::equals).hasSizeGreaterThan(17);
        assertThat(echoes).filteredOn("b8"::equals).hasSizeBetween(3, 4);
        assertThat(report().dateDoubtMs()).isLessThan(300);
    }

    @Test
    void whatAnOwnerFindsAilingIsSoonKnownToALeaderThatDoesNotUseIt() {
        stage.world.setSiteDown(stage.estate.siteIndex("b8"), true);
        stage.world.setHealthyMillicores(stage.estate.siteIndex("b9"), 1000);
        stage.runFor(2.5);
        assertThat(report().reachable()[stage.estate.resourceIndex("b8")]).isFalse();
        assertThat(report().reachable()[stage.estate.resourceIndex("b0>b8")]).isFalse();
        assertThat(report().capacity()[stage.estate.resourceIndex("b9")]).isEqualTo(1000);

        stage.world.setSiteDown(stage.estate.siteIndex("b8"), false);
        stage.world.setHealthyMillicores(stage.estate.siteIndex("b9"), 32_000);
        stage.runFor(1.5);
        assertThat(report().reachable()).containsOnly(true);
        assertThat(report().capacity()[stage.estate.resourceIndex("b9")]).isEqualTo(32_000);
    }

    @Test
    void noQueryIsAdmittedToASiteThatDiedSinceItsLastProbe() {
        stage.world.setSiteDown(stage.estate.siteIndex("b8"), true);
        stage.submit(RandomQueries.pinned("dead@a0", "b8", 1));
        stage.submit(RandomQueries.pinned("alive@a0", "b9", 1));
        stage.runFor(3);
        assertThat(stage.admitted).extracting(one -> one.event().id()).containsExactly("alive@a0");
    }

    private CellReport report() {
        return stage.world.group(0).leader().peek();
    }

    private static Topology threeStars() {
        List<Site> sites = new ArrayList<>();
        List<Link> links =
                new ArrayList<>(List.of(new Link("a0", "b0", 10, 0.05, 80), new Link("a0", "c0", 10, 0.05, 80)));
        for (String region : List.of("a", "b", "c")) {
            for (int site = 0; site < 100; site++) {
                sites.add(new Site(region + site, region, 1, 32));
                if (site > 0) {
                    links.add(new Link(region + 0, region + site, 10, 0.01, 5));
                }
            }
        }
        return new Topology(sites, links);
    }
}
