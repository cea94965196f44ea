package dev.tollgate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonTypeName;
import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What nodes of different releases rely on. */
class WireNamesTest {
    private static final ClusterConfig CONFIG =
            ClusterConfig.found(new Topology(List.of(new Site("fra", "eu", 1, 8)), List.of()));

    @Test
    void theFirstReleasesNamesStay() {
        assertThat(names(Request.class))
                .contains("Submit", "Get", "Renew", "Complete", "Cancel", "Quote", "Sync", "Report", "Amend", "Fence");
        assertThat(names(Answer.class))
                .contains(
                        "Recorded",
                        "Conflict",
                        "Pending",
                        "Unknown",
                        "Invalid",
                        "Gone",
                        "Overloaded",
                        "Unavailable",
                        "Quoted",
                        "Synced",
                        "Reported");
        assertThat(names(Message.class)).contains("Probe", "Crossing", "Echo", "News");
        assertThat(names(Envelope.class)).contains("Tell", "Ask", "Reply", "Declined", "WhoLeads", "Leads");
    }

    @Test
    void anUnknownKindIsAnError() {
        byte[] later = Binary.encode(Map.of("@type", "Later", "type", "later"));
        for (Class<?> kind : List.of(Request.class, Answer.class, Message.class, Envelope.class, Entry.class)) {
            assertThatThrownBy(() -> Binary.decode(later, kind)).isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void theFirstReleaseCannotReadAConfiguration() {
        assertThatThrownBy(() -> Binary.decode(Binary.encode(CONFIG), Map.class))
                .isInstanceOf(UncheckedIOException.class);
        assertThat(Binary.decode(Binary.encode(CONFIG), ClusterConfig.class)).isEqualTo(CONFIG);
    }

    @Test
    void aLevelOfALaterReleaseIsRefused() {
        assertThatThrownBy(() -> CONFIG.foundedAt(FeatureLevel.LATEST + 1))
                .hasMessageContaining("cannot be downgraded");
    }

    private static Stream<String> names(Class<?> sealed) {
        return Stream.of(sealed.getPermittedSubclasses())
                .map(kind -> kind.getAnnotation(JsonTypeName.class).value());
    }
}
