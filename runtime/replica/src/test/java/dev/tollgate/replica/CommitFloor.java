package dev.tollgate.replica;

import dev.tollgate.replica.store.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The least that a commit on five replicas needs: four messages, five synced writes and four replies, with no hand-off. */
final class CommitFloor {
    private static final int ENTRY_BYTES = 256;
    private static final int FILE_BYTES = 16 << 20;

    private final Selector replies = Selector.open();
    private final List<SelectionKey> followers = new ArrayList<>();
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(ENTRY_BYTES);
    private final long[] acknowledged = new long[4];
    private final FileChannel log;
    private long sent;

    CommitFloor(Path folder) throws IOException {
        log = preallocated(folder.resolve("leader"));
        try (ServerSocketChannel port =
                ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
            for (int number = 0; number < acknowledged.length; number++) {
                SocketChannel out = SocketChannel.open(port.getLocalAddress());
                out.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
                followers.add(out.register(replies, SelectionKey.OP_READ));
                SocketChannel in = port.accept().setOption(StandardSocketOptions.TCP_NODELAY, true);
                FileChannel file = preallocated(folder.resolve("follower" + number));
                Threads.named("follower").newThread(() -> follow(in, file)).start();
            }
        }
    }

    void commit() throws IOException {
        sent++;
        for (SelectionKey follower : followers) {
            ((SocketChannel) follower.channel()).write(buffer.clear());
        }
        store(log, buffer.clear());
        while (Arrays.stream(acknowledged).filter(count -> count == sent).count() < 2) {
            replies.select();
            for (SelectionKey ready : replies.selectedKeys()) {
                acknowledged[followers.indexOf(ready)] += ((SocketChannel) ready.channel()).read(buffer.clear());
            }
            replies.selectedKeys().clear();
        }
    }

    /** It answers each entry with one byte. */
    private static void follow(SocketChannel leader, FileChannel log) {
        ByteBuffer entry = ByteBuffer.allocateDirect(ENTRY_BYTES);
        try {
            while (leader.read(entry) >= 0) {
                if (!entry.hasRemaining()) {
                    store(log, entry.flip());
                    leader.write(entry.clear().limit(1));
                    entry.clear();
                }
            }
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    private static void store(FileChannel log, ByteBuffer entry) throws IOException {
        log.write(entry);
        log.force(false);
    }

    private static FileChannel preallocated(Path path) throws IOException {
        FileChannel file = FileChannel.open(Files.write(path, new byte[FILE_BYTES]), StandardOpenOption.WRITE);
        file.force(true);
        return file;
    }
}
