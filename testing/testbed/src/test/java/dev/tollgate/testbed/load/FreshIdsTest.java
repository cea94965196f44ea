package dev.tollgate.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.ports.Ports;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreshIdsTest {
    @Test
    void aReplacementNamesItsOwnRunsQuery() {
        try (TollgateClient unasked =
                TollgateClient.connect(ClientOptions.of(List.of(URI.create("http://" + Ports.freeAddress()))))) {
            FreshIds ids = new FreshIds(unasked, ".second");
            Query old = Query.of("old@a", 1, List.of(Input.of(List.of("a"), 0, 1)));
            assertThat(ids.rename(old.withId("new@a").withReplaces("old@a")).replaces())
                    .isEqualTo(ids.rename(old).id())
                    .isNotEqualTo("old@a");
        }
    }
}
