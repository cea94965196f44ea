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
    private static final Envelope.Commit SEEN = new Envelope.Commit(2, 100_001, 57, -9, 0);

    @TempDir
    Path folder;

    @Test
    void theFurthestOutlastsARestartButIsNotHeldAgainstAnotherCluster() {
        try (Sightings before = open(10)) {
            before.note(SEEN);
            before.note(new Envelope.Commit(2, 7, 900, 3, 0));
        }

        try (Sightings after = open(10);
                Sightings other = open(11)) {
            assertThat(after.of(2)).isEqualTo(SEEN);
            assertThat(after.of(0)).isNull();
            assertThat(other.of(2)).isNull();
        }
    }

    @Test
    void anAgentRemembersThroughTheNewFoundingThatAnAddedCellBrings() {
        try (Sightings before = open(10)) {
            before.note(SEEN);
        }

        try (Sightings after = open(founding(10).amend(topology(11)))) {
            assertThat(after.of(2)).isEqualTo(SEEN);
        }
    }

    @Test
    void aMachineThatJoinsFromAnotherClusterBringsNothingAlong() {
        try (Sightings pilot = open(ClusterConfig.found(topology("pilot", 10)))) {
            pilot.note(SEEN);
        }

        try (Sightings after = open(founding(10).amend(topology(11)))) {
            assertThat(after.of(2)).isNull();
        }
    }

    @Test
    void norDoesALaterFoundingBringAnotherClustersSightingsBack() {
        try (Sightings before = open(10)) {
            before.note(new Envelope.Commit(0, 1, 1, 1, 0));
            before.note(SEEN);
        }
        try (Sightings other = open(11)) {
            other.note(new Envelope.Commit(0, 1, 2, 5, 0));
        }

        try (Sightings after = open(founding(11).amend(topology(12)))) {
            assertThat(after.of(0)).isEqualTo(new Envelope.Commit(0, 1, 2, 5, 0));
            assertThat(after.of(2)).isNull();
        }
    }

    @Test
    void anUpgradedNodeRemembersItsClusterAndEachCellsGeneration() {
        Envelope.Commit seen = new Envelope.Commit(2, 7, 57, -9, -11);
        try (Sightings before = open(10)) {
            before.note(seen);
            before.joinCluster("prod");
        }

        try (Sightings after = open(10);
                Sightings twin = open(founding(10).withClusterId("twin"))) {
            assertThat(after.of(2)).isEqualTo(seen);
            assertThat(after.clusterId()).isEqualTo("prod");
            assertThat(twin.of(2)).isNull();
            assertThat(twin.clusterId()).isEqualTo("twin");
        }
    }

    @Test
    void aDamagedLineIsForgotten() throws IOException {
        try (Sightings before = open(10)) {
            before.note(SEEN);
        }
        byte[] whole = Files.readAllBytes(folder.resolve("seen"));
        for (int at = 0; at < whole.length; at++) {
            byte[] damaged = whole.clone();
            damaged[at] ^= (byte) (1 << (at % 8));
            Files.write(folder.resolve("seen"), damaged);

            try (Sightings after = open(10)) {
                assertThat(after.of(2)).as("byte %d", at).isNull();
            }
        }
    }

    @Test
    void aNodeGoesOnWithoutItsFile() throws IOException {
        Files.createDirectory(folder.resolve("seen"));

        try (Sightings sightings = open(10)) {
            sightings.note(SEEN);

            assertThat(sightings.of(2)).isEqualTo(SEEN);
        }
    }

    private Sightings open(int cores) {
        return open(founding(cores));
    }

    private Sightings open(ClusterConfig founding) {
        return new Sightings(folder.resolve("seen"), founding);
    }

    private static ClusterConfig founding(int cores) {
        return ClusterConfig.found(topology(cores), List.of(new Cell("eu", List.of("a"), List.of("a"))));
    }

    private static Topology topology(int cores) {
        return topology("a", cores);
    }

    private static Topology topology(String site, int cores) {
        String text =
                "{\"sites\": [{\"name\": \"%s\", \"region\": \"r\", \"servers\": 1, \"cores_per_server\": %d}], \"links\": []}";
        return Json.parse(text.formatted(site, cores).getBytes(StandardCharsets.UTF_8), Topology.class);
    }
}
