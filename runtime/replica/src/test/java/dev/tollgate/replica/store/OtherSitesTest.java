package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Amendment;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OtherSitesTest {
    private final ClusterConfig founding = config(Site.State.ACTIVE, List.of("a", "b", "c"), List.of("d"));

    @TempDir
    private Path root;

    @Test
    void aStartKnowsWhichSitesHadBeenRetiredOrMoved() throws IOException {
        OtherSites running = open(founding);
        assertThat(running.names()).contains(notOwn("d"));

        running.follow(new Estate(config(Site.State.RETIRED, List.of("a", "b", "d"), List.of("c"))), cell -> false);

        assertThat(open(founding).names()).contains(notOwn("a", "c"));
    }

    @Test
    void aSiteThatCameFromAFencedCellIsNotAwaited() throws IOException {
        Estate moved = new Estate(movedToEu());
        OtherSites running = open(founding);

        running.follow(moved, cell -> false);
        assertThat(open(founding).names()).contains(notOwn());

        running.follow(moved, cell -> cell == 1);
        assertThat(open(founding).names()).contains(new OtherSites.Names(Set.of(), Set.of("d")));
    }

    @Test
    void norOnceItHasMovedAgain() throws IOException {
        ClusterConfig first = new Amendment(founding, List.of("us"))
                .assign("ap", new Assignment(true, List.of("c", "d"), List.of(), null, null));
        ClusterConfig second = new Amendment(first, List.of("us"))
                .assign("eu", new Assignment(false, List.of("c", "d"), List.of(), null, null));

        open(founding).follow(new Estate(second), cell -> cell == 1);

        assertThat(open(founding).names()).contains(new OtherSites.Names(Set.of(), Set.of("d")));
    }

    @Test
    void replayingTheLogDoesNotTakeThemBack() throws IOException {
        open(founding).follow(new Estate(movedToEu()), cell -> false);

        open(founding).follow(new Estate(founding), cell -> false);

        assertThat(open(founding).names()).contains(notOwn());
    }

    @Test
    void anEarlierReleasesCellKnowsThemOnceItsLevelHasRisen() throws IOException {
        ClusterConfig old = founding.foundedAt(FeatureLevel.ONE);
        OtherSites running = open(old);
        running.follow(new Estate(old), cell -> false);
        assertThat(open(old).names()).isEmpty();

        running.follow(new Estate(founding), cell -> false);

        assertThat(open(old).names()).contains(notOwn("d"));
    }

    private static OtherSites.Names notOwn(String... sites) {
        return new OtherSites.Names(Set.of(sites), Set.of(sites));
    }

    private ClusterConfig movedToEu() {
        return new Amendment(founding, List.of())
                .assign("eu", new Assignment(false, List.of("d"), List.of(), null, null));
    }

    private OtherSites open(ClusterConfig first) throws IOException {
        return new OtherSites(new DataFolder(root, Identity.of(first, "eu")), new Estate(first));
    }

    private static ClusterConfig config(Site.State ofFirst, List<String> eu, List<String> us) {
        List<Site> sites = Stream.of("a", "b", "c", "d")
                .map(name -> new Site(name, "r", 1, 10, name.equals("a") ? ofFirst : Site.State.ACTIVE))
                .toList();
        return ClusterConfig.found(
                new Topology(sites, List.of(), List.of(), null),
                List.of(new Cell("eu", eu, eu), new Cell("us", us, us)));
    }
}
