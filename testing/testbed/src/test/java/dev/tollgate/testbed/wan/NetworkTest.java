package dev.tollgate.testbed.wan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NetworkTest {
    private final WanNetwork network = new WanNetwork(
            new Topology(
                    Stream.of("a", "b", "apart")
                            .map(name -> new Site(name, "r", 1, 1))
                            .toList(),
                    List.of(new Link("a", "b", 1, 0, 10))),
            1000);

    @Test
    void aSiteWithoutLinksTalksButCarriesNoData() {
        assertThat(network.route("a", "apart", Gate.Kind.ROUTED)).isNotNull();
        assertThat(network.route("a", "apart", Gate.Kind.BULK)).isNull();
    }

    @Test
    void aDetourCanBeCutAndBypassesNoCut() {
        network.setCuts(Cuts.ofLinks("a>b"));
        assertThat(network.route("a", "b", Gate.Kind.ROUTED)).isNull();
        network.setCuts(Cuts.ofSites("apart"));
        assertThat(network.route("a", "apart", Gate.Kind.ROUTED)).isNull();
    }
}
