package dev.tollgate.relay.hop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.relay.link.LinkRates;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OutgoingLinkTest {
    private final LinkRates rates = new LinkRates();
    private final OutgoingLink link = new OutgoingLink("a>b", rates, 1, null);

    @Test
    void onlyTheFloorsOfOpenReadsThatTheClusterHasCountedAreLent() {
        rates.learn("a>b", new LinkRates.Rate(1, 1000));
        assertThat(spareUpTo()).as("while the reservations are unknown").isZero();

        Flow flow = new Flow(200);
        link.open(flow);
        rates.learn("a>b", new LinkRates.Reserved(500, flow.firstSeenS - 1));
        assertThat(spareUpTo()).isCloseTo(0.43, within(1e-9));
        rates.learn("a>b", new LinkRates.Reserved(700, flow.firstSeenS + 1));
        assertThat(spareUpTo()).isCloseTo(0.43, within(1e-9));
        link.close(flow);
        assertThat(spareUpTo()).isCloseTo(0.23, within(1e-9));
    }

    private double spareUpTo() {
        link.hear(new LinkReport("a>b", Map.of(), null, null));
        return link.figures().spareUpTo();
    }
}
