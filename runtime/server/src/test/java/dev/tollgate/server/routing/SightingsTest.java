package dev.tollgate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Json;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SightingsTest {
    private static final Envelope.Commit SEEN = new Envelope.Commit(2, 100_001, 57, -9);

    @TempDir
    Path folder;

    @Test
    void theFurthestOutlastsARestartButIsNotHeldAgainstAnotherCluster() {
        try (Sightings before = open(10)) {
            before.note("eu", SEEN);
            before.note("eu", new Envelope.Commit(2, 7, 900, 3));
        }

        try (Sightings after = open(10);
                Sightings other = open(11)) {
            assertThat(after.of(2, "eu")).isEqualTo(SEEN);
            assertThat(after.of(0, "us")).isNull();
            assertThat(other.of(2, "eu")).isNull();
        }
    }

    @Test
    void aDamagedLineIsForgotten() throws IOException {
        try (Sightings before = open(10)) {
            before.note("eu", SEEN);
        }
        byte[] whole = Files.readAllBytes(folder.resolve("seen"));
        for (int at = 0; at < whole.length; at++) {
            byte[] damaged = whole.clone();
            damaged[at] ^= (byte) (1 << (at % 8));
            Files.write(folder.resolve("seen"), damaged);

            try (Sightings after = open(10)) {
                assertThat(after.of(2, "eu")).as("byte %d", at).isNull();
            }
        }
    }

    @Test
    void aNodeGoesOnWithoutItsFile() throws IOException {
        Files.createDirectory(folder.resolve("seen"));

        try (Sightings sightings = open(10)) {
            sightings.note("eu", SEEN);

            assertThat(sightings.of(2, "eu")).isEqualTo(SEEN);
        }
    }

    private Sightings open(int cores) {
        String text =
                "{\"sites\": [{\"name\": \"a\", \"region\": \"r\", \"servers\": 1, \"cores_per_server\": %d}], \"links\": []}";
        Topology topology = Json.parse(text.formatted(cores).getBytes(StandardCharsets.UTF_8), Topology.class);
        return new Sightings(
                folder.resolve("seen"),
                ClusterConfig.found(topology, List.of(new Cell("eu", List.of("a"), List.of("a")))));
    }
}
