package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Binary;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TopologyView;
import dev.tollgate.relay.link.LinkRates;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The reader's relay asks the cluster, and the sender's hears of the rates only from other relays. */
class TopologiesTest {
    private static final String LINK = "a>b";
    private static final double BYTES_PER_GBIT = 125e6;
    private static final ClusterConfig FOUNDED = ClusterConfig.found(withLinkOf(1));
    private static final List<String> FIRST_CELL =
            List.of(FOUNDED.cells().get(0).name());
    private static final ClusterConfig RESTORED =
            new Amendment(new Amendment(FOUNDED, List.of()).renumber(1, 7), List.of()).edit(withLinkOf(9));

    private final LinkRates reader = new LinkRates();
    private final LinkRates sender = new LinkRates();
    private final Topologies topologies = new Topologies(null, null, new Estate(FOUNDED), reader, 1);

    @Test
    void aSuccessorsVersionsPassThoseOfARestoreThatItNeverHeardOf() {
        assertThat(gbpsAfter(RESTORED, true, List.of())).isEqualTo(9);

        assertThat(gbpsAfter(new Amendment(FOUNDED, FIRST_CELL).edit(withLinkOf(2)), false, FIRST_CELL))
                .isEqualTo(2);
        assertThat(gbpsAfter(RESTORED, true, FIRST_CELL)).isEqualTo(2);
    }

    @Test
    void aVersionThatWasLostWithItsCellEndsAtTheFence() {
        assertThat(gbpsAfter(RESTORED, false, FIRST_CELL)).isEqualTo(9);

        assertThat(gbpsAfter(FOUNDED, true, FIRST_CELL)).isEqualTo(1);
        assertThat(gbpsAfter(RESTORED, true, List.of())).isEqualTo(1);
    }

    @Test
    void aRateFromARelayOfTheLastReleaseRanksByItsVersionsAuthor() {
        gbpsAfter(FOUNDED, true, FIRST_CELL);

        tellSender(Map.of("version", 1_000_001, "bytes_per_s", 5));
        tellSender(Map.of("version", RESTORED.version(), "bytes_per_s", 6));

        assertThat(sender.bytesPerS(LINK)).isEqualTo(5);
    }

    @Test
    void aRoundTripThatARelayOfTheLastReleaseHasDroppedIsFilledInByTheSameVersion() {
        tellSender(Map.of("version", FOUNDED.version(), "bytes_per_s", BYTES_PER_GBIT, "amender", 0));
        assertThat(sender.roundTripS(LINK)).isZero();

        gbpsAfter(FOUNDED, true, List.of());
        assertThat(sender.roundTripS(LINK)).isEqualTo(0.001);

        tellSender(Map.of("version", FOUNDED.version(), "bytes_per_s", BYTES_PER_GBIT, "amender", 1));
        assertThat(sender.roundTripS(LINK)).isEqualTo(0.001);

        tellSender(Map.of("version", FOUNDED.version() + 1, "bytes_per_s", 5, "amender", 1));
        assertThat(sender.roundTripS(LINK)).as("of a later version").isZero();
    }

    private double gbpsAfter(ClusterConfig config, boolean latest, List<String> fencedCells) {
        topologies.adopt(TopologyView.of(config, latest, fencedCells));
        tellSender(reader.of(List.of(LINK)).get(LINK));
        return sender.bytesPerS(LINK) / BYTES_PER_GBIT;
    }

    private void tellSender(Object rate) {
        sender.learn(LINK, Binary.decode(Binary.encode(rate), LinkRates.Rate.class));
    }

    private static Topology withLinkOf(double gbps) {
        return new Topology(
                List.of(new Site("a", "eu", 1, 8), new Site("b", "us", 1, 8)),
                List.of(new Link("a", "b", gbps, 0.01, 1)));
    }
}
