package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The packaged command as a process, as users run it, with its output in a file. */
final class Launch implements AutoCloseable {
    static final Path HOME = Path.of(System.getProperty("tollgate.home"));

    /** The smallest estate in which each replica has a site of its own. */
    static final Topology THREE_SITES = new Topology(
            Stream.of("a", "b", "c").map(name -> new Site(name, "r", 10, 10)).toList(),
            List.of(
                    new Link("a", "b", 10, 0.02, 10),
                    new Link("b", "c", 10, 0.02, 10),
                    new Link("a", "c", 10, 0.02, 30)));

    static final Topology FOUR_SITES = new Topology(
            Stream.concat(THREE_SITES.sites().stream(), Stream.of(new Site("d", "r", 10, 10)))
                    .toList(),
            Stream.concat(THREE_SITES.links().stream(), Stream.of(new Link("c", "d", 10, 0.02, 10)))
                    .toList());

    final Process process;
    private final Path output;

    /** {@code folder} is its working and its temporary folder. */
    Launch(Path folder, Stream<?> command) throws IOException {
        output = Files.createTempFile(folder, "output", ".txt");
        ProcessBuilder builder = new ProcessBuilder(command.map(String::valueOf).toList())
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("JDK_JAVA_OPTIONS", "\"-Djava.io.tmpdir=" + folder + "\"");
        process = builder.start();
    }

    static Launch tollgate(Path folder, Object... arguments) throws IOException {
        return new Launch(folder, command(arguments));
    }

    static Stream<Object> command(Object... arguments) {
        Stream<Object> java = Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "-XX:TieredStopAtLevel=1",
                "-jar",
                HOME.resolve("tools/cli/target/lib/tollgate.jar"));
        return Stream.concat(java, Stream.of(arguments));
    }

    /** A command for the local cluster in the folder's subfolder {@code cluster}. */
    static Launch onCluster(Path folder, Object... arguments) throws IOException {
        return tollgate(
                folder,
                Stream.concat(Stream.of(arguments), Stream.of("--dir", "cluster"))
                        .toArray());
    }

    /** Its output must cross the links from that site to a. It waits for them. */
    static Query queryFrom(String site, String id) {
        Input input = new Input("", List.of(site), 1, 1, 1, true, null, List.of(site));
        return Query.builder(id, 60, List.of(input))
                .tenant("t")
                .resultSite("a")
                .maxWaitS(120)
                .leaseS(600)
                .build();
    }

    /** Returns the output. */
    String expect(int status) throws IOException, InterruptedException {
        int actual = process.waitFor();
        assertThat(actual).as(output()).isEqualTo(status);
        return output();
    }

    void awaitOutput(String text) throws IOException, InterruptedException {
        Poll.await(Duration.ofMinutes(3), () -> output().contains(text) || !process.isAlive());
        assertThat(output()).contains(text);
    }

    String output() throws IOException {
        return Files.readString(output);
    }

    @Override
    public void close() {
        process.destroy();
    }
}
