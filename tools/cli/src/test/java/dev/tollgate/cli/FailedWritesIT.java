package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A limit of 512 bytes on each file stands for a full disk. */
class FailedWritesIT {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(textBlock = """
            workload calm --minutes=0.1 --out=out
            import example/queries.csv --catalog=example/catalog.yaml --out=out/trace.jsonl
            what-if --topology=example/topology.yaml --trace=one.jsonl --max-wait-s=1 --report=out/trace.jsonl
            """)
    void aCommandThatCannotWriteLeavesTheEarlierFile(String arguments) throws Exception {
        Files.createSymbolicLink(folder.resolve("example"), Launch.HOME.resolve("examples/import"));
        Files.writeString(folder.resolve("one.jsonl"), """
                {"at_s": 0, "runs_s": 1, "query": {"id": "q", "duration_s": 1, "inputs": [{"sites": ["fra"], "gb": 0, "cores": 1}]}}
                """);
        Path out = Files.createDirectory(folder.resolve("out"));
        Path earlier = Files.writeString(out.resolve("trace.jsonl"), "earlier");
        Stream<Object> limited = Stream.of("sh", "-c", "(ulimit -f 1; LC_ALL=C exec \"$@\") 2>&1 | cat", "sh");

        String output =
                new Launch(folder, Stream.concat(limited, Launch.command((Object[]) arguments.split(" ")))).expect(0);

        assertThat(output).contains("File too large");
        assertThat(earlier).hasContent("earlier");
        assertThat(out.toFile().list()).containsExactly("trace.jsonl");
    }
}
