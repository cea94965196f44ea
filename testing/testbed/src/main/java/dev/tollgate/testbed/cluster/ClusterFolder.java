package dev.tollgate.testbed.cluster;

import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.formats.Documents;
import dev.tollgate.transport.FoundingTicket;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Where a local cluster keeps what. A node's data folder holds nothing else, so a test may empty or replace it. */
record ClusterFolder(Path root) {
    /** Work on the folder's files. */
    interface Task<T> {
        T run() throws IOException, InterruptedException;
    }

    ClusterFolder {
        root = root.toAbsolutePath().normalize();
    }

    Path clusterFile() {
        return root.resolve(ClusterFile.NAME);
    }

    Path planFile() {
        return root.resolve("plan.json");
    }

    Path configs() {
        return root.resolve("config");
    }

    Path config(String node) {
        return configs().resolve(node + ".json");
    }

    Path ticket(String replica) {
        return FoundingTicket.of(configs(), replica);
    }

    Path log(String node) {
        return root.resolve("logs").resolve(node + ".log");
    }

    Path data(String node) {
        return root.resolve("data").resolve(node);
    }

    Path scratch(String node) {
        return root.resolve("tmp").resolve(node);
    }

    /** Keeps out other threads and other commands. A file lock alone belongs to the whole process. */
    <T> T locked(Task<T> task) throws IOException, InterruptedException {
        synchronized (ClusterFolder.class) {
            try (FileChannel file = FileChannel.open(
                    root.resolve(ClusterFile.LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                file.lock();
                return task.run();
            }
        }
    }

    /** Readers see the old file or the new one, never a part. */
    static void replace(Path file, Object value) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        Files.createDirectories(draft.getParent());
        Documents.write(draft, value);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
