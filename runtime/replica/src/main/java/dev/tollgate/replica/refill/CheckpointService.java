package dev.tollgate.replica.refill;

import dev.tollgate.replica.refill.Protocol.Listing;
import dev.tollgate.replica.refill.Protocol.Piece;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.Checksum;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.HistoryFile;
import dev.tollgate.replica.store.Manifest;
import dev.tollgate.replica.store.Position;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.ratis.thirdparty.io.grpc.BindableService;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.jspecify.annotations.Nullable;

/** Lets the cell's other replicas read this one's checkpoints. Between calls it keeps only a pin, and the last list of files. */
public final class CheckpointService implements BindableService {
    private static final Duration PIN = Duration.ofSeconds(30);
    private static final String NO_CHECKPOINT = "it has no checkpoint with checksums";

    private record Index(Position position, Checksum version, NavigableMap<String, Checksum> files) {}

    private final DataFolder data;
    private final Checkpoints checkpoints;
    private @Nullable Index lastIndex;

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
        Listing.Cursor cursor = request.cursor();
        Position position = cursor == null ? checkpoints.latestPosition() : cursor.position();
        if (position == null) {
            throw new IOException(NO_CHECKPOINT);
        }
        Index index = index(position);
        if (cursor != null && !cursor.version().equals(index.version)) {
            throw new IOException("its checkpoint was replaced while it was being listed");
        }
        String after = cursor == null ? "" : cursor.after();
        NavigableMap<String, Checksum> page = new TreeMap<>();
        for (Map.Entry<String, Checksum> file :
                index.files.tailMap(after, false).entrySet()) {
            if (request.limit() > 0 && page.size() == request.limit()) {
                Listing.Cursor next = new Listing.Cursor(position, index.version, page.lastKey());
                return new Listing(position, new Manifest(page), next);
            }
            page.put(file.getKey(), file.getValue());
        }
        return new Listing(position, new Manifest(page), null);
    }

    /** Reading an old cell's folder can take longer than the asker waits. Its next attempt then finds the work done. */
    private synchronized Index index(Position position) throws IOException {
        Path folder = checkpoints.pin(position, PIN);
        Checksum version = Manifest.versionIn(folder);
        if (version == null) {
            throw new IOException(NO_CHECKPOINT);
        }
        if (lastIndex == null || !lastIndex.position.equals(position) || !lastIndex.version.equals(version)) {
            Checkpoint checkpoint = Checkpoint.at(folder);
            if (!checkpoint.hasAllChecksums()) {
                throw new IOException(NO_CHECKPOINT);
            }
            lastIndex = new Index(
                    position, version, new TreeMap<>(checkpoint.manifest().files()));
        }
        return lastIndex;
    }

    private Piece read(Piece.Request request) throws IOException {
        Path folder = checkpoints.pin(request.position(), PIN);
        Path file = Checkpoint.file(HistoryFile.isName(request.file()) ? data.history() : folder, request.file());
        try (InputStream in = Files.newInputStream(file)) {
            in.skipNBytes(request.offset());
            return new Piece(in.readNBytes(Protocol.PIECE_BYTES));
        }
    }
}
