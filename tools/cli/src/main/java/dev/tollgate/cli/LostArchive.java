package dev.tollgate.cli;

import static java.util.Objects.requireNonNull;

import dev.tollgate.console.Testbed;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.TopologyView;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.replica.Replica;
import dev.tollgate.replica.store.CellArchive;
import dev.tollgate.transport.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which a restore finds a lost cell's archive. */
final class LostArchive {
    @Option(
            names = "--archive",
            paramLabel = "URL",
            description = "As the replicas had it. A local cluster's is known.")
    @Nullable
    String url;

    @Option(names = "--archive-credentials", paramLabel = "FILE", description = "For S3, as in ~/.aws/credentials.")
    @Nullable
    String credentials;

    @Option(
            names = "--cluster-id",
            paramLabel = "ID",
            description = "The archive's top folder. Needed only if no node answers.")
    @Nullable
    String clusterId;

    @Option(
            names = "--generation",
            paramLabel = "HEX",
            description = "Needed only if the archive has several of the cell.")
    @Nullable
    String generation;

    /** {@code view} is what a node has answered, if any has. */
    ObjectStore open(@Nullable Path localCluster, @Nullable TopologyView view) throws IOException {
        NodeConfig local = localCluster == null ? null : Testbed.load().anyReplicaConfig(localCluster);
        String known = view != null && view.clusterId() != null
                ? view.clusterId()
                : local == null ? null : local.founding().clusterId();
        if (known != null && clusterId != null && !known.equals(clusterId)) {
            throw new InvalidInputException(
                    "--cluster-id", "is not this cluster's, which is " + known + ". Leave it out.");
        }
        clusterId = known != null ? known : clusterId;
        NodeConfig.Archive archive =
                url != null ? new NodeConfig.Archive(url, credentials) : local == null ? null : local.archive();
        if (archive == null) {
            throw new InvalidInputException(
                    "--archive", "is required. A cell that had none can only be fenced, and replaced with 'cell add'.");
        } else if (clusterId == null) {
            throw new InvalidInputException("--cluster-id", "is required, since no node gives it. Check --url first.");
        }
        return Replica.openArchive(archive);
    }

    /** A node that first answers after the wait may be of another cluster. */
    void requireCluster(@Nullable TopologyView view) {
        if (view != null && view.clusterId() != null && !view.clusterId().equals(clusterId)) {
            throw new InvalidInputException("--url", "leads to another cluster, " + view.clusterId() + ".");
        }
    }

    List<CellArchive> generationsOf(String cell, ObjectStore store) throws IOException {
        return CellArchive.find(store, requireNonNull(clusterId), cell);
    }

    CellArchive choose(String cell, ObjectStore store) throws IOException {
        List<CellArchive> all = generationsOf(cell, store);
        if (all.isEmpty()) {
            throw new InvalidInputException(
                    "--archive", "has nothing under " + clusterId + "/" + cell + "/. Check it, and the cell's name.");
        }
        List<CellArchive> chosen = all.stream()
                .filter(one -> generation == null || generation.equals(nameOf(one)))
                .toList();
        if (chosen.size() != 1) {
            throw new InvalidInputException(
                    "--generation",
                    "must be one of " + all.stream().map(LostArchive::nameOf).toList() + ".");
        }
        return chosen.get(0);
    }

    private static String nameOf(CellArchive archive) {
        return HexFormat.of().toHexDigits(archive.owner().generation());
    }
}
