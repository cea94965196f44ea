package dev.tollgate.replica.store;

import com.fasterxml.jackson.databind.SerializationFeature;
import dev.tollgate.formats.Json;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The configuration that a cell's log starts from. Under any other, the same records give other decisions, so every
 * replica must have the same at every start. {@link Identity} covers only its cells and capacities.
 */
public final class Founding {
    private final DataFolder data;
    private final ClusterConfig configured;
    private final String digest;
    private volatile long origin;

    /** Refuses a folder that was founded on another. */
    public Founding(DataFolder data, ClusterConfig configured) throws IOException {
        this.data = data;
        this.configured = configured;
        digest = digest(configured);
        origin = storedOrigin(data);
        if (!Files.exists(data.foundingFile())) {
            return;
        }
        ClusterConfig stored = Json.parseReply(Files.readAllBytes(data.foundingFile()), ClusterConfig.class);
        if (!digest(stored).equals(digest)) {
            throw new InvalidInputException(
                    "founding",
                    "is not the topology that " + data.root() + " was founded on, or has another cluster_id. Use"
                            + " the right folder, or restore the founding topology, which is in " + data.foundingFile()
                            + ".");
        }
    }

    /** False in a new folder, and in one of release 0.2.0 or earlier. */
    public boolean isStored() {
        return Files.exists(data.foundingFile());
    }

    /** Call it once the other replicas have agreed, and before any entry is applied. */
    public void store() throws IOException {
        if (!isStored()) {
            Folders.replace(data.foundingFile(), draft -> Files.write(draft, Json.bytes(configured)));
        }
    }

    private static long storedOrigin(DataFolder data) throws IOException {
        try {
            return CheckedFile.read(data.originFile(), Long.class);
        } catch (NoSuchFileException | DamagedFileException untilTheLogGivesIt) {
            return Terms.NO_STAMP;
        }
    }

    /** See {@link Terms#origin}. It has a file of its own, since a start applies nothing before it has met the others. */
    public long origin() {
        return origin;
    }

    public void keepOrigin(long applied) throws IOException {
        if (applied != Terms.NO_STAMP && applied != origin) {
            Folders.replace(data.originFile(), draft -> CheckedFile.write(draft, applied));
            origin = applied;
        }
    }

    public String digest() {
        return digest;
    }

    /** Replicas compare it, so it must be the same in every release. Where they stand is no part of it. */
    private static String digest(ClusterConfig founding) throws IOException {
        List<@Nullable Object> parts = new ArrayList<>(Arrays.asList(
                founding.version(),
                founding.featureLevel(),
                founding.topology(),
                founding.resources(),
                founding.ownership()));
        if (founding.clusterId() != null) {
            parts.add(founding.clusterId());
        }
        byte[] sorted = Json.TOLERANT
                .writer(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
                .writeValueAsBytes(Json.TOLERANT.convertValue(parts, Object.class));
        return UUID.nameUUIDFromBytes(sorted).toString();
    }
}
