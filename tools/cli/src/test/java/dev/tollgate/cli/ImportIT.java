package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportIT {
    private static final int ROWS = 150_000;

    @Test
    void aLogLargerThanTheHeapIsImported(@TempDir Path folder) throws IOException, InterruptedException {
        Stream<String> rows = IntStream.range(0, ROWS)
                .mapToObj(row -> "q" + row + "," + (1_773_738_000 + ROWS - row) + ",5,50,hive.web.a hive.sales.orders");
        Files.write(
                folder.resolve("log.csv"),
                Stream.concat(Stream.of("id,start,duration_s,cpu_s,tables"), rows)
                        .toList());
        Stream<Object> command = Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "-Xmx48m",
                "-jar",
                Launch.HOME.resolve("tools/cli/target/lib/tollgate.jar"),
                "import",
                "log.csv",
                "--catalog",
                Launch.HOME.resolve("examples/import/catalog.yaml"),
                "--out",
                "trace.jsonl");
        try (Launch launch = new Launch(folder, command)) {
            launch.expect(0);
        }
        assertThat(Files.size(folder.resolve("trace.jsonl"))).isGreaterThan(48 << 20);
        assertThat(Files.readAllLines(folder.resolve("trace.jsonl")))
                .hasSize(ROWS)
                .last()
                .asString()
                .contains("\"q0\"");
    }
}
