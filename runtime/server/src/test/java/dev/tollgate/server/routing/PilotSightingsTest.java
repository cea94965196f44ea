package dev.tollgate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PilotSightingsTest {
    @Test
    void aClusterThatWasFoundedWithAnIdTakesNoSightingWithoutOne(@TempDir Path folder) {
        ClusterConfig withoutId = ClusterConfig.found(new Topology(List.of(new Site("a", "r", 1, 10)), List.of()));
        try (Sightings pilot = new Sightings(folder.resolve("seen"), withoutId)) {
            pilot.note(new Envelope.Commit(0, 100_001, 57, -9, 0));
        }

        try (Sightings next = new Sightings(folder.resolve("seen"), withoutId.withClusterId("next"))) {
            assertThat(next.of(0)).as("the pilot's sighting").isNull();
        }
    }
}
