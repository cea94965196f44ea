package dev.tollgate.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Documents;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.Policies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmptyTraceTest {
    @Test
    void aFailedExportDoesNotPassForAPerfectResult(@TempDir Path folder) throws IOException {
        ReplaySummary summary = Replay.run(
                Documents.read(Path.of("../../examples/topology.yaml"), Topology.class),
                Files.createFile(folder.resolve("trace.jsonl")),
                ReplayOptions.of(Policies.named(Policies.DEFAULT)),
                ReplayObserver.NONE);
        assertThat(summary.describe()).isEqualToIgnoringNewLines("The trace has no queries.");
    }
}
