package dev.tollgate.testbed.cluster;

import dev.tollgate.deploy.layout.ArchiveChoice;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.objects.ObjectInfo;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.objects.StoreException;
import dev.tollgate.replica.Replica;
import dev.tollgate.replica.store.Identity;
import dev.tollgate.transport.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Refuses to give a cluster another archive that lacks part of its history. */
final class ArchiveMove {
    private ArchiveMove() {}

    static void check(ClusterFolder folder, ClusterConfig charter, ArchiveChoice next, boolean running)
            throws IOException {
        NodeConfig.Archive before = ArchiveChoice.settingIn(folder.root());
        if (before == null || before.url().equals(next.url())) {
            return;
        }
        String clusterId = Objects.requireNonNullElseGet(
                charter.clusterId(), () -> Identity.of(charter, "").cluster());
        List<ObjectInfo> archived;
        try {
            archived = list(before.url(), folder.configs().resolve(ArchiveChoice.CREDENTIALS_FILE), clusterId);
        } catch (StoreException unreadable) {
            // A mistyped or dead store must be replaceable. A leader that has archived writes to no empty one, and says
            // so.
            return;
        }
        if (archived.isEmpty()) {
            return;
        }
        String advice = " The cluster's history is in " + before.url()
                + ". To move it, run 'tollgate down', copy every object, and run this again.";
        if (running) {
            throw new InvalidInputException("--archive", "cannot change while replicas run." + advice);
        }
        // A temporary file is made for its owner alone.
        Path keys = Files.createTempFile(folder.configs(), ".", ".new");
        try {
            Files.writeString(keys, Objects.requireNonNullElse(next.credentials(), ""));
            Map<String, Long> lengths = list(next.url(), keys, clusterId).stream()
                    .collect(Collectors.toMap(ObjectInfo::key, ObjectInfo::length));
            for (ObjectInfo object : archived) {
                if (lengths.getOrDefault(object.key(), -1L) != object.length()) {
                    throw new InvalidInputException("--archive", "lacks " + object.key() + "." + advice);
                }
            }
        } catch (StoreException unreadable) {
            throw new InvalidInputException("--archive", "cannot be read (" + unreadable.getMessage() + ")." + advice);
        } finally {
            Files.delete(keys);
        }
    }

    private static List<ObjectInfo> list(String url, Path keys, String clusterId) throws StoreException {
        try (ObjectStore store = Replica.openArchive(new NodeConfig.Archive(url, keys.toString()))) {
            return store.listAll(clusterId + "/");
        }
    }
}
