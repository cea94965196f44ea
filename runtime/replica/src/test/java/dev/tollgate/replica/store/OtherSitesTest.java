package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OtherSitesTest {
    @Test
    void aStartKnowsWhichSitesHadBeenRetiredOrMoved(@TempDir Path root) throws IOException {
        Estate founding = estate(Site.State.ACTIVE, List.of("a", "b", "c"), List.of("d"));
        DataFolder data = new DataFolder(root, Identity.of(founding.charter(), "eu"));
        OtherSites running = new OtherSites(data, founding);
        assertThat(running.names()).containsExactly("d");

        running.follow(estate(Site.State.RETIRED, List.of("a", "b", "d"), List.of("c")));

        assertThat(new OtherSites(data, founding).names()).containsExactlyInAnyOrder("a", "c");
    }

    private static Estate estate(Site.State ofFirst, List<String> eu, List<String> us) {
        List<Site> sites = Stream.of("a", "b", "c", "d")
                .map(name -> new Site(name, "r", 1, 10, name.equals("a") ? ofFirst : Site.State.ACTIVE))
                .toList();
        return new Estate(ClusterConfig.found(
                new Topology(sites, List.of(), List.of(), null),
                List.of(new Cell("eu", eu, eu), new Cell("us", us, us))));
    }
}
