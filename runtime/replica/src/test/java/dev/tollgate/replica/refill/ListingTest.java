package dev.tollgate.replica.refill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.formats.Binary;
import dev.tollgate.replica.Samples;
import dev.tollgate.replica.refill.Protocol.Listing;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.Checksum;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Identity;
import dev.tollgate.replica.store.Manifest;
import dev.tollgate.replica.store.Position;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An old cell's checkpoint has more files than one of gRPC's messages can name. */
class ListingTest {
    private static final int GRPC_LIMIT_BYTES = 4 << 20;
    private static final int OLD_CELL_TABLES = 200_000;
    private static final Position POSITION = new Position(1, 10);

    /** The call as the last release has it. */
    private static final MethodDescriptor<UnpagedRequest, Unpaged> UNPAGED =
            Protocol.call(Protocol.SERVICE, "List", UnpagedRequest.class, Unpaged.class);

    record UnpagedRequest(String group) {}

    record Unpaged(Position position, Manifest manifest) {}

    private DataFolder data;
    private String group;
    private Server server;
    private ManagedChannel channel;

    @BeforeEach
    void name(@TempDir Path root) {
        data = new DataFolder(root, Identity.of(Samples.charter(3), "eu"));
        group = data.identity().group().toString();
    }

    @AfterEach
    void stop() {
        channel.shutdownNow();
        server.shutdownNow();
    }

    @Test
    void anOldCellsFilesAreListedInPagesThatFitAMessage() throws Exception {
        Manifest manifest = checkpoint(POSITION, OLD_CELL_TABLES);
        assertThat(Binary.encode(manifest).length).isGreaterThan(GRPC_LIMIT_BYTES);
        serve(new CheckpointService(data, new Checkpoints(data)).bindService());

        assertThat(page(null).manifest().files()).hasSize(Protocol.PAGE_FILES);
        assertThat(listing().manifest().equals(manifest)).isTrue();
    }

    @Test
    void aListingGoesOnInItsCheckpointThoughLaterOnesAreTaken() throws Exception {
        checkpoint(POSITION, Protocol.PAGE_FILES);
        Checkpoints checkpoints = new Checkpoints(data);
        serve(new CheckpointService(data, checkpoints).bindService());
        Listing first = page(null);

        checkpoint(new Position(1, 20), 1);
        checkpoints.dropAllBut(1);
        assertThat(page(null).position().index()).isEqualTo(20);

        Listing second = page(first.next());
        assertThat(second.position()).isEqualTo(POSITION);
        assertThat(second.manifest().files()).containsOnlyKeys("ledger.smile");
        assertThat(second.next()).isNull();
    }

    @Test
    void pagesOfTwoCheckpointsAtOnePositionAreNotMixed() throws Exception {
        checkpoint(POSITION, Protocol.PAGE_FILES);
        serve(new CheckpointService(data, new Checkpoints(data)).bindService());
        Listing first = page(null);

        checkpoint(POSITION, Protocol.PAGE_FILES + 1);

        assertThatThrownBy(() -> page(first.next())).hasMessageContaining("replaced while it was being listed");
    }

    @Test
    void theLastReleaseGetsAllTheFilesInOneAnswer() throws Exception {
        Manifest manifest = checkpoint(POSITION, 2 * Protocol.PAGE_FILES);
        serve(new CheckpointService(data, new Checkpoints(data)).bindService());

        Unpaged answer =
                ClientCalls.blockingUnaryCall(channel, UNPAGED, CallOptions.DEFAULT, new UnpagedRequest(group));

        assertThat(answer.equals(new Unpaged(POSITION, manifest))).isTrue();
    }

    @Test
    void theLastReleasesOneAnswerIsTakenHoweverLarge() throws Exception {
        Manifest manifest = checkpoint(POSITION, OLD_CELL_TABLES);
        serve(ServerServiceDefinition.builder(Protocol.SERVICE)
                .addMethod(UNPAGED, Protocol.answering(request -> new Unpaged(POSITION, manifest)))
                .build());
        // This call has no deadline, and loads gRPC for the one that has.
        ClientCalls.blockingUnaryCall(
                channel,
                UNPAGED,
                CallOptions.DEFAULT.withMaxInboundMessageSize(2 * GRPC_LIMIT_BYTES),
                new UnpagedRequest(group));

        assertThat(listing().manifest().equals(manifest)).isTrue();
    }

    private Listing listing() throws IOException, InterruptedException {
        return new RefillSource("other", channel, group).listing();
    }

    private Listing page(Listing.Cursor cursor) {
        return ClientCalls.blockingUnaryCall(
                channel, Protocol.LIST, CallOptions.DEFAULT, new Listing.Request(group, Protocol.PAGE_FILES, cursor));
    }

    /** A listing reads no table, so none is written. */
    private Manifest checkpoint(Position position, int tables) throws IOException {
        Path folder = Files.createDirectories(data.checkpoints().resolve("1_" + position.index()));
        Files.createDirectories(data.scratch());
        Map<String, Checksum> files = new TreeMap<>();
        for (int table = 0; table < tables; table++) {
            files.put(String.format("%06d.sst", table), new Checksum(4_000_000 + table, 3_000_000_000L + table));
        }
        files.put("ledger.smile", Checksum.of(Files.write(folder.resolve("ledger.smile"), new byte[9])));
        Manifest manifest = new Manifest(files);
        manifest.write(folder);
        return manifest;
    }

    private void serve(ServerServiceDefinition service) throws IOException {
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(service)
                .build()
                .start();
        channel = NettyChannelBuilder.forAddress(server.getListenSockets().get(0))
                .usePlaintext()
                .build();
    }
}
