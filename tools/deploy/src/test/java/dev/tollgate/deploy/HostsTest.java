package dev.tollgate.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.net.URI;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SNIHostName;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostsTest {
    private static final Estate ESTATE =
            new Estate(ClusterConfig.found(new Topology(List.of(new Site("a", "r", 1, 1)), List.of())));

    @ParameterizedTest
    @ValueSource(strings = {"n1.example.test.", "n1.10g", "n1..test", "n1-.test", "n1.-a.test", "n1-", "10.0.0"})
    void aNameOnWhichNoCellWouldFormIsRefused(String host) {
        assertThatThrownBy(() -> check(host)).hasMessageContaining("'" + host + "'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"n", "10g", "1.N-1.example.test", "fra-1.tollgate.svc", "n.xn--p1ai"})
    void aNameThatIsTakenSuitsBothUrlsAndTls(String host) {
        check(host);
        assertThat(URI.create("https://" + host + ":1").getHost()).isEqualTo(host);
        assertThat(new SNIHostName(host).getAsciiName()).isEqualTo(host);
    }

    private static void check(String host) {
        new Hosts(Map.of("a", List.of(host)), Map.of(), false).check(ESTATE);
    }
}
