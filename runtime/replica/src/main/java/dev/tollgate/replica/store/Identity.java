package dev.tollgate.replica.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import java.util.UUID;

/**
 * Whose data a folder holds, and in which format.
 *
 * @param cluster a digest of the founding cells and capacities, from which every replica must start alike
 */
public record Identity(int format, String cluster, String cell) {
    public static final int FORMAT = 1;

    public static Identity of(ClusterConfig founding, String cell) {
        Estate estate = new Estate(founding);
        StringBuilder text = new StringBuilder();
        for (Cell each : estate.cells()) {
            text.append(each.name()).append(each.sites()).append('\n');
        }
        for (int index = 0; index < estate.resourceCount(); index++) {
            Resource resource = estate.resource(index);
            text.append(resource.name()).append('=').append(resource.capacity()).append('\n');
        }
        return new Identity(FORMAT, digest(text.toString()).toString(), cell);
    }

    /** The name of the Raft group, so that replicas of another cluster or cell are turned away. */
    public UUID group() {
        return digest(cluster + "/" + cell);
    }

    private static UUID digest(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
    }
}
