package dev.tollgate.replica.refill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.Samples;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.Checksum;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Folders;
import dev.tollgate.replica.store.Identity;
import dev.tollgate.replica.store.Manifest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy goes on from where it was cut, and takes each piece once. */
class ResumeTest {
    private static boolean isWarm;
    private static final int PIECES_PER_TABLE = 8;

    private final AtomicInteger piecesRead = new AtomicInteger();
    private final Map<String, Checksum> files = new HashMap<>();
    private volatile int cutAfter = Integer.MAX_VALUE;
    private DataFolder theirs;
    private DataFolder ours;
    private Server server;

    @BeforeEach
    void serve(@TempDir Path root) throws IOException {
        Identity identity = Identity.of(Samples.charter(3), "eu");
        theirs = new DataFolder(root.resolve("theirs"), identity);
        ours = new DataFolder(root.resolve("ours"), identity);
        listen();
    }

    private void listen() throws IOException {
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .directExecutor()
                .addService(new CheckpointService(theirs, new Checkpoints(theirs)))
                .intercept(new Cut())
                .build()
                .start();
    }

    @AfterEach
    void stop() {
        server.shutdownNow();
    }

    @Test
    void aCutAndARestartCostNoPieceTwice() throws Exception {
        checkpoint(10, 3);
        cutAfter = 11;
        assertThat(attempt(refill(), 10)).isNull();

        heal();
        assertIsWhole(attempt(refill(), 10), 10);
        assertThat(piecesRead).hasValue(3 * PIECES_PER_TABLE + 1);
    }

    @Test
    void aLaterCheckpointCostsOnlyItsNewTables() throws Exception {
        Refill refill = refill();
        checkpoint(10, 3);
        assertIsWhole(attempt(refill, 10), 10);
        assertThat(attempt(refill, 20)).isNull();
        assertThat(refill.progress()).contains("too old");

        checkpoint(20, 4);
        assertIsWhole(attempt(refill, 20), 20);
        assertThat(piecesRead).hasValue(4 * PIECES_PER_TABLE + 1);
        refill.discard();
        assertThat(ours.incoming()).doesNotExist();
    }

    @Test
    void aPartThatAPowerLossToreIsCopiedAgain() throws Exception {
        checkpoint(10, 1);
        cutAfter = 4;
        assertThat(attempt(refill(), 10)).isNull();
        try (var parts = Files.list(ours.incoming())) {
            for (Path part : parts.filter(Files::isRegularFile).toList()) {
                Files.write(part, new byte[1000]);
            }
        }

        heal();
        assertIsWhole(attempt(refill(), 10), 10);
    }

    /** Checking what is here can take longer than the source keeps a checkpoint that nobody reads. */
    @Test
    void whatIsMissingIsCopiedBeforeWhatIsHeldIsChecked() throws Exception {
        checkpoint(10, 1);
        assertIsWhole(attempt(refill(), 10), 10);
        Path held = ours.incoming().resolve("1_10").resolve("0.sst");
        Files.write(held, new byte[(int) Files.size(held)]);
        checkpoint(20, 2);
        cutAfter = piecesRead.get() + PIECES_PER_TABLE;

        assertThat(attempt(refill(), 20)).isNull();

        assertThat(Folders.list(ours.incoming()))
                .filteredOn(part -> part.toString().endsWith("-1.sst"))
                .map(Checksum::of)
                .containsExactly(files.get("1.sst"));
    }

    @Test
    void aDamagedSourceGivesNoCopy() throws Exception {
        Path table = checkpoint(10, 2).resolve("1.sst");
        byte[] bytes = Files.readAllBytes(table);
        bytes[bytes.length / 2] ^= 1;
        Files.write(table, bytes);

        Refill refill = refill();
        assertThat(attempt(refill, 10)).isNull();
        assertThat(refill.progress()).contains("other's copy of 1.sst is damaged");
    }

    /** Only this class's very first listing may time out, since the JVM has yet to load gRPC. */
    private Checkpoint attempt(Refill refill, long index) throws IOException, InterruptedException {
        int read = piecesRead.get();
        for (int left = 10; ; left--) {
            Checkpoint copy = refill.attempt(index, null);
            if (isWarm
                    || copy != null
                    || piecesRead.get() > read
                    || !refill.progress().contains("DEADLINE_EXCEEDED")
                    || left == 0) {
                isWarm = true;
                return copy;
            }
        }
    }

    /** Requests that were on their way during the cut must not be served after it. */
    private void heal() throws IOException, InterruptedException {
        server.shutdownNow().awaitTermination();
        cutAfter = Integer.MAX_VALUE;
        listen();
    }

    private void assertIsWhole(Checkpoint copy, long index) throws IOException {
        assertThat(copy.position().index()).isEqualTo(index);
        for (Map.Entry<String, Checksum> file : files.entrySet()) {
            assertThat(Checksum.of(copy.folder().resolve(file.getKey()))).isEqualTo(file.getValue());
        }
    }

    private Path checkpoint(long index, int tables) throws IOException {
        Path folder = Files.createDirectories(theirs.checkpoints().resolve("1_" + index));
        for (int table = 0; table < tables; table++) {
            byte[] bytes = new byte[PIECES_PER_TABLE * Protocol.PIECE_BYTES - 7];
            new Random(table).nextBytes(bytes);
            files.put(table + ".sst", Checksum.of(Files.write(folder.resolve(table + ".sst"), bytes)));
        }
        files.put("ledger.smile", Checksum.of(Files.write(folder.resolve("ledger.smile"), new byte[9])));
        new Manifest(files).write(folder);
        return folder;
    }

    private Refill refill() {
        return new Refill(
                ours,
                new Checkpoints(ours),
                () -> List.of("other"),
                name -> NettyChannelBuilder.forAddress(server.getListenSockets().get(0))
                        .usePlaintext()
                        .build());
    }

    private final class Cut implements ServerInterceptor {
        @Override
        public <Q, A> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
            if (call.getMethodDescriptor().getFullMethodName().endsWith("Read")) {
                if (piecesRead.get() >= cutAfter) {
                    call.close(Status.UNAVAILABLE, new Metadata());
                    return new ServerCall.Listener<>() {};
                }
                piecesRead.incrementAndGet();
            }
            return next.startCall(call, headers);
        }
    }
}
