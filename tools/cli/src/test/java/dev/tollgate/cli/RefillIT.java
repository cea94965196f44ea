package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RefillIT {
    /** The drill fails if a replica stops, if the copy starts over after a cut, or if it leaves files behind. */
    @Test
    @Timeout(600)
    void aHistoryLargerThanTheHeapIsCopiedThroughTwoCutsUnderLoad(@TempDir Path folder) throws Exception {
        Stream<Object> smallHeaps = Stream.of("env", "TOLLGATE_REPLICA_OPTIONS=-Xmx256m");
        Stream<Object> bench = Launch.command(
                "bench",
                "refill",
                "--sites=4",
                "--stored=1200000",
                "--rate=20",
                "--warm-up=3",
                "--seconds=45",
                "--seed=1");
        try (Launch drill = new Launch(folder, Stream.concat(smallHeaps, bench))) {
            assertThat(drill.expect(0)).containsPattern("history_gb=0\\.[2-9].* valid");
        }
    }
}
