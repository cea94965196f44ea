package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Documents;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ConfigureStepsIT {
    @TempDir
    Path folder;

    @Test
    void anArchiveIsCopiedFirstAndThenRestartsOneReplicaAtATime() throws Exception {
        Documents.write(folder.resolve("topology.json"), Launch.THREE_SITES);
        Files.writeString(folder.resolve("hosts.yaml"), "sites: {a: [127.0.1.1], b: [127.0.1.2], c: [127.0.1.3]}");
        configure();

        List<String> steps = configure("--archive=file://" + folder.resolve("archive"));

        assertThat(String.join(" ", steps))
                .isEqualTo("copy ".repeat(3) + "start start start" + " stop start await".repeat(3));
    }

    /** Returns the first word of each step. */
    private List<String> configure(String... more) throws Exception {
        Stream<String> command =
                Stream.of("configure", "--topology=topology.json", "--hosts=hosts.yaml", "--out=kit", "--replicas=3");
        return Launch.tollgate(folder, Stream.concat(command, Stream.of(more)).toArray())
                .expect(0)
                .lines()
                .filter(line -> line.matches("\\w+ +127\\S+ \\S+"))
                .map(line -> line.substring(0, line.indexOf(' ')))
                .toList();
    }
}
