package dev.tollgate.spark.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.SocketTimeoutException;
import java.util.List;
import org.junit.jupiter.api.Test;

class RelayFaultTest {
    private static final List<String> HUBS = List.of("lon", "lon2");

    @Test
    void aRelayThatItsNeighbourCannotReachIsTheOnlySuspect() {
        assertThat(RelayFault.suspects(RelayFault.answered(502, "url", "fra cannot read from lon2: refused"), HUBS))
                .containsExactly("lon2");
    }

    @Test
    void aSilenceMayBeOfAnyRelayOnTheRoute() {
        assertThat(RelayFault.suspects(RelayFault.broken("No answer.", new SocketTimeoutException()), HUBS))
                .isEqualTo(HUBS);
    }

    @Test
    void aRefusalShowsThatEveryRelayAnswered() {
        assertThat(RelayFault.suspects(RelayFault.answered(404, "url", "lon exposes no such folder."), HUBS))
                .isEmpty();
    }
}
