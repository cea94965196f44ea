package dev.tollgate.replica.refill;

import dev.tollgate.replica.refill.Protocol.Listing;
import dev.tollgate.replica.refill.Protocol.Piece;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DataFolder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.ratis.thirdparty.io.grpc.BindableService;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;

/** Lets the cell's other replicas read this one's checkpoints. It keeps nothing between calls but a pin. */
public final class CheckpointService implements BindableService {
    private static final Duration PIN = Duration.ofSeconds(30);

    private final DataFolder data;
    private final Checkpoints checkpoints;

    public CheckpointService(DataFolder data, Checkpoints checkpoints) {
        this.data = data;
        this.checkpoints = checkpoints;
    }

    @Override
    public ServerServiceDefinition bindService() {
        return ServerServiceDefinition.builder(Protocol.SERVICE)
                .addMethod(Protocol.LIST, Protocol.answering(this::list))
                .addMethod(Protocol.READ, Protocol.answering(this::read))
                .build();
    }

    private Listing list(Listing.Request request) throws IOException {
        if (!request.group().equals(data.identity().group().toString())) {
            throw new IOException("its address leads to another cluster or cell");
        }
        Checkpoint latest = checkpoints.latest();
        if (latest == null || !latest.hasAllChecksums()) {
            throw new IOException("it has no checkpoint with checksums");
        }
        return new Listing(latest.position(), latest.manifest());
    }

    private Piece read(Piece.Request request) throws IOException {
        Path file = Checkpoint.file(checkpoints.pin(request.position(), PIN), request.file());
        try (InputStream in = Files.newInputStream(file)) {
            in.skipNBytes(request.offset());
            return new Piece(in.readNBytes(Protocol.PIECE_BYTES));
        }
    }
}
