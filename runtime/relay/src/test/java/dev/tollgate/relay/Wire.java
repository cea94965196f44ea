package dev.tollgate.relay;

import dev.tollgate.transport.Address;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetSocket;
import java.util.concurrent.atomic.AtomicLong;

/** A link in front of its sender, which can lose all but the start of what is sent on each connection. */
final class Wire implements AutoCloseable {
    /** Enough for a handshake and an answer's headers. */
    private static final int START_BYTES = 32 << 10;

    private final Vertx vertx = Vertx.vertx();
    private final NetClient client = vertx.createNetClient();
    private final AtomicLong sentBytes = new AtomicLong();
    private volatile boolean losing = true;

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

    /** For new connections. */
    void heal() {
        losing = false;
    }

    private void join(NetSocket receiver, NetSocket sender) {
        AtomicLong room = new AtomicLong(losing ? START_BYTES : Long.MAX_VALUE);
        sender.handler(bytes -> {
            sentBytes.addAndGet(bytes.length());
            long passed = Math.min(bytes.length(), room.getAndAdd(-bytes.length()));
            if (passed > 0) {
                receiver.write(bytes.getBuffer(0, (int) passed));
            }
        });
        receiver.handler(sender::write);
        sender.closeHandler(closed -> receiver.close());
        receiver.closeHandler(closed -> sender.close());
        receiver.resume();
    }

    @Override
    public void close() {
        vertx.close().await();
    }
}
