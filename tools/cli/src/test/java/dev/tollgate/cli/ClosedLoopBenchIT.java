package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClosedLoopBenchIT {
    @ParameterizedTest
    @ValueSource(strings = {"batch", "put", "client"})
    @Timeout(300)
    void eachWayOfCallingIsMeteredAndPassesTheAudit(String via, @TempDir Path folder) throws Exception {
        Stream<Object> command = Launch.command(
                "bench",
                "contested",
                "--via=" + via,
                "--sites=3",
                "--window=64",
                "--warm-up=4",
                "--seconds=3",
                "--seed=1");
        try (Launch bench = new Launch(folder, command)) {
            assertThat(bench.expect(0)).containsPattern("decisions_per_s=[1-9].* cpu_us_each=[1-9].* valid");
        }
    }
}
