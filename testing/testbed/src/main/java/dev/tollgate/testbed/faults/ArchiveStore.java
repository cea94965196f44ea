package dev.tollgate.testbed.faults;

import dev.tollgate.deploy.Folders;
import dev.tollgate.deploy.layout.ArchiveChoice;
import dev.tollgate.ports.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A store that a script can kill. */
interface ArchiveStore extends AutoCloseable {
    ArchiveChoice choice() throws IOException;

    void kill() throws IOException, InterruptedException;

    void restart() throws IOException, InterruptedException;

    @Override
    default void close() {}

    /** It dies as a share does that is unmounted. */
    record Folder(Path path) implements ArchiveStore {
        @Override
        public ArchiveChoice choice() {
            return new ArchiveChoice("file://" + path, null);
        }

        @Override
        public void kill() throws IOException {
            Files.delete(path);
        }

        @Override
        public void restart() throws IOException {
            // An upload that was under way may have made the folder anew, as it would below a mount point.
            Folders.delete(path);
            Files.createSymbolicLink(path, Files.createDirectories(path.resolveSibling("archive-disk")));
        }
    }

    /** A real S3 server, which the repository's script installs and runs. */
    final class SeaweedFs implements ArchiveStore {
        private static final String SCRIPT = "testing/seaweedfs/run";
        private static final String BUCKET = "archive";

        private final Path folder;
        private final String port = String.valueOf(Ports.freeRange(8));
        private final Thread onExit = new Thread(this::kill);
        private volatile @Nullable Process server;

        SeaweedFs(Path folder) throws IOException {
            this.folder = Files.createDirectories(folder);
            Runtime.getRuntime().addShutdownHook(onExit);
        }

        @Override
        public ArchiveChoice choice() throws IOException {
            String url = "s3://" + BUCKET + "?endpoint=http://" + Ports.HOST + ":" + port + "&region=us-east-1";
            return ArchiveChoice.of(url, folder.resolve("credentials"), Map.of());
        }

        @Override
        public void kill() {
            Process running = server;
            if (running != null) {
                running.destroyForcibly().onExit().join();
            }
        }

        @Override
        public void restart() throws IOException, InterruptedException {
            server = run(SCRIPT, "serve", folder.toString(), port);
            if (run(SCRIPT, "await", folder.toString(), port, BUCKET).waitFor() != 0) {
                throw new IOException("SeaweedFS did not start. See " + folder.resolve("output"));
            }
        }

        private Process run(String... command) throws IOException {
            return new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(
                            folder.resolve("output").toFile()))
                    .start();
        }

        @Override
        public void close() {
            kill();
            Runtime.getRuntime().removeShutdownHook(onExit);
        }
    }
}
