package dev.tollgate.replica.crash;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tollgate.replica.store.Threads;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Hears of this process's durable steps from steps.c, whichever library takes them. */
final class DurableSteps {
    /** Its monitor is held until the step is over, so a watcher sees its folder between steps. */
    interface Watcher {
        void before(Step step) throws IOException;
    }

    private final Path root;
    private final Map<Path, Watcher> watchers = new ConcurrentHashMap<>();
    private final ExecutorService threads = Executors.newCachedThreadPool(Threads.named("durable-step"));

    DurableSteps(Path root) throws IOException {
        this.root = root;
        ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)
                .bind(UnixDomainSocketAddress.of(root.resolve("socket")), 1000);
        threads.execute(() -> accept(listener));
    }

    /** The folder lies directly in the root. */
    void watch(Path folder, Watcher watcher) {
        watchers.put(folder.getFileName(), watcher);
    }

    void forget(Path folder) {
        watchers.remove(folder.getFileName());
    }

    private void accept(ServerSocketChannel listener) {
        try {
            while (true) {
                SocketChannel line = listener.accept();
                threads.execute(() -> serve(line));
            }
        } catch (IOException fault) {
            giveUp(fault);
        }
    }

    private void serve(SocketChannel line) {
        try (line) {
            BufferedReader in = new BufferedReader(Channels.newReader(line, UTF_8), 512);
            Step step = Step.parse(in.readLine());
            Watcher watcher = watchers.get(root.relativize(step.path()).getName(0));
            synchronized (watcher == null ? line : watcher) {
                if (watcher != null) {
                    watcher.before(step);
                }
                line.write(ByteBuffer.allocate(1));
                line.read(ByteBuffer.allocate(1));
            }
        } catch (IOException | RuntimeException fault) {
            giveUp(fault);
        }
    }

    static void giveUp(Throwable fault) {
        fault.printStackTrace();
        Runtime.getRuntime().halt(1);
    }
}
