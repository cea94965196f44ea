package dev.tollgate.benchmarks.wire;

import dev.tollgate.server.routing.Envelope;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.Connection;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Mesh;
import java.io.IOException;
import java.lang.ref.Reference;
import java.util.function.Consumer;

/** A connection to a server in this process that sends every message back. */
interface Line extends AutoCloseable {
    /** Makes a server on one loopback port, and a line that dials another. */
    interface Maker {
        Line open(int listenPort, int dialPort, Consumer<Envelope> atServer, Consumer<Envelope> back)
                throws IOException;
    }

    void send(Envelope message);

    /** Whether the sender has reason to look for another way. */
    boolean doubtful();

    @Override
    void close();

    static Line mesh(int listenPort, int dialPort, Consumer<Envelope> atServer, Consumer<Envelope> back)
            throws IOException {
        EventLoops loops = new EventLoops();
        new Mesh<>(loops, null, Envelope.class, (message, from) -> {
                    atServer.accept(message);
                    from.send(message);
                })
                .listen(new Address("127.0.0.1", listenPort));
        Mesh<Envelope> mesh = new Mesh<>(loops, null, Envelope.class, (message, from) -> back.accept(message));
        Connection<Envelope> connection = mesh.to("127.0.0.1:" + dialPort);
        return new Line() {
            @Override
            public void send(Envelope message) {
                connection.send(message);
            }

            @Override
            public boolean doubtful() {
                return connection.doubtful();
            }

            @Override
            public void close() {
                // Vert.x closes a client that has become garbage, with its connections.
                try {
                    loops.close();
                } finally {
                    Reference.reachabilityFence(mesh);
                }
            }
        };
    }
}
