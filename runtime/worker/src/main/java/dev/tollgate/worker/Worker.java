package dev.tollgate.worker;

import static java.util.Objects.requireNonNull;

import dev.tollgate.relay.hop.DataNode;
import dev.tollgate.relay.hop.Forwarder;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.Connection;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Mesh;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tls;
import io.vertx.core.Context;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A running worker, put together from its configuration file. One event loop owns all its state. */
public final class Worker extends DataNode {
    private static final long COUNTED_MS = 2000;
    private static final long TICK_MS = 100;
    private static final int MOST_STREAMS = 20_000;

    /** On loopback the emulator holds what is in flight, and the kernel would keep megabytes for each stalled stream. */
    private static final int LOOPBACK_BUFFER_BYTES = 64 << 10;

    private volatile long calledAtMs = Long.MIN_VALUE;
    private long millicores;

    private Worker() {}

    /** Returns once it listens. {@code /health} says when an agent counts it. */
    public static Worker start(Path configFile) throws IOException {
        return start(new Worker(), configFile);
    }

    @Override
    protected Handler<HttpServerRequest> assemble(Supplier<NodeConfig> file, @Nullable Tls tls, EventLoops loops)
            throws IOException {
        NodeConfig config = file.get();
        Context loop = loops.next();
        Workshop workshop = new Workshop();
        Forwarder forwarder = new Forwarder(
                loops.vertx(),
                tls,
                file,
                workshop,
                new Forwarder.Limits(MOST_STREAMS, tls == null ? LOOPBACK_BUFFER_BYTES : -1));
        loops.listenOn(loop, Address.parse(requireNonNull(config.listen().bulk())), forwarder::listen);
        loop.runOnContext(ignored -> loops.vertx().setPeriodic(TICK_MS, timer -> workshop.advance(millicores)));
        new Mesh<Note>(
                        loops,
                        tls,
                        Note.class,
                        (note, from) -> loop.runOnContext(ignored -> receive(note, from, workshop, forwarder)))
                .listen(Address.parse(requireNonNull(config.listen().mesh())));
        return new HealthPage(() -> calledAtMs > Monotonic.millis() - COUNTED_MS);
    }

    private void receive(Note note, Connection<Note> from, Workshop workshop, Forwarder forwarder) {
        if (note instanceof Note.RollCall call) {
            calledAtMs = Monotonic.millis();
            millicores = call.millicores();
        }
        if (note instanceof Note.RollCall || note instanceof Note.Hello) {
            from.send(new Note.Heartbeat(Monotonic.millis(), millicores));
        } else if (note instanceof Note.Start start) {
            workshop.start(start.job(), start.deadlineMs(), from, forwarder);
        } else if (note instanceof Note.Extend extend) {
            workshop.extend(extend.job(), extend.deadlineMs());
        } else if (note instanceof Note.Pace pace) {
            workshop.pace(pace.job(), pace.speed());
        } else if (note instanceof Note.Stop stop) {
            workshop.stop(stop.job());
        }
    }
}
