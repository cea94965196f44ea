package dev.tollgate.testing;

import dev.tollgate.ports.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;

/** A real S3 server on loopback, with one bucket, which a test can kill, pause and restart. */
public final class SeaweedFs implements AutoCloseable {
    public static final String BUCKET = "tollgate";
    public static final String REGION = "us-east-1";

    private static final String SCRIPT = script();
    private static final int PORTS = 8;

    private final Path folder;
    private final int port = Ports.freeRange(PORTS);
    private final Thread atExit = new Thread(this::kill);
    private volatile Process server;

    /** Keeps its data and its log in the folder. Returns once the bucket takes writes. */
    public static SeaweedFs start(Path folder) throws IOException {
        return new SeaweedFs(Files.createDirectories(folder).toAbsolutePath());
    }

    private SeaweedFs(Path folder) {
        this.folder = folder;
        Programs.require(succeeds(SCRIPT, "install"), "SeaweedFS (run testing/seaweedfs/run install)");
        server = serve();
        Runtime.getRuntime().addShutdownHook(atExit);
        createBucket(BUCKET);
    }

    public String endpoint() {
        return "http://" + Ports.HOST + ":" + port;
    }

    /** The URL of a prefix of {@link #BUCKET}. */
    public String url(String prefix) {
        return "s3://" + BUCKET + "/" + prefix + "?endpoint=" + endpoint() + "&region=" + REGION;
    }

    public Path credentials() {
        return folder.resolve("credentials");
    }

    public void createBucket(String name) {
        run(SCRIPT, "await", folder.toString(), String.valueOf(port), name);
    }

    public void kill() {
        server.destroyForcibly().onExit().join();
    }

    /** Freezes the server, whose connections stay open. */
    public void pause() {
        run("bash", "-c", "kill -STOP " + server.pid());
    }

    public void resume() {
        run("bash", "-c", "kill -CONT " + server.pid());
    }

    /** Kills the server if it runs, and starts it with the same data and ports. */
    public void restart() {
        kill();
        server = serve();
        createBucket(BUCKET);
    }

    @Override
    public void close() {
        kill();
        Runtime.getRuntime().removeShutdownHook(atExit);
    }

    private Process serve() {
        return spawn(SCRIPT, "serve", folder.toString(), String.valueOf(port));
    }

    private void run(String... command) {
        if (!succeeds(command)) {
            throw new IllegalStateException(String.join(" ", command) + " failed. See " + folder.resolve("log"));
        }
    }

    private boolean succeeds(String... command) {
        return spawn(command).onExit().join().exitValue() == 0;
    }

    private Process spawn(String... command) {
        try {
            return new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(Redirect.appendTo(folder.resolve("log").toFile()))
                    .start();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static String script() {
        for (Path above = Path.of("").toAbsolutePath(); above != null; above = above.getParent()) {
            Path script = above.resolve("testing/seaweedfs/run");
            if (Files.exists(script)) {
                return script.toString();
            }
        }
        throw new IllegalStateException("run this from inside the repository");
    }
}
