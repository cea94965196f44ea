package dev.tollgate.relay;

import dev.tollgate.transport.Address;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A link of endless speed and endless buffers, in front of its sender. What is sent into a cut comes out when it heals. */
final class Wire implements AutoCloseable {
    enum Cut {
        NONE,
        DATA_ONLY,
        BOTH_WAYS
    }

    private final Vertx vertx = Vertx.vertx();
    private final Context loop = vertx.getOrCreateContext();
    private final NetClient client = vertx.createNetClient();
    private final AtomicLong sentBytes = new AtomicLong();
    private final List<Runnable> held = new ArrayList<>();
    private Cut cut = Cut.NONE;

    /** Returns the address at which receivers reach that sender. */
    String leadTo(String sender) {
        Address target = Address.parse(sender);
        int port = vertx.createNetServer()
                .connectHandler(receiver -> {
                    receiver.pause();
                    client.connect(target.port(), target.host())
                            .onComplete(own -> join(receiver, own), refused -> receiver.close());
                })
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        return "127.0.0.1:" + port;
    }

    /** By the sender, whether or not they have arrived. */
    long sentBytes() {
        return sentBytes.get();
    }

    synchronized void set(Cut next) {
        cut = next;
        if (next == Cut.NONE) {
            held.forEach(Runnable::run);
            held.clear();
        }
    }

    private void join(NetSocket receiver, NetSocket sender) {
        sender.handler(bytes -> {
            sentBytes.addAndGet(bytes.length());
            pass(bytes, receiver, Cut.DATA_ONLY);
        });
        receiver.handler(bytes -> pass(bytes, sender, Cut.BOTH_WAYS));
        sender.closeHandler(closed -> receiver.close());
        receiver.closeHandler(closed -> sender.close());
        receiver.resume();
    }

    private synchronized void pass(Buffer bytes, NetSocket to, Cut stoppedBy) {
        Runnable write = () -> loop.runOnContext(now -> to.write(bytes));
        if (cut == stoppedBy || cut == Cut.BOTH_WAYS) {
            held.add(write);
        } else {
            write.run();
        }
    }

    @Override
    public void close() {
        vertx.close().await();
    }
}
