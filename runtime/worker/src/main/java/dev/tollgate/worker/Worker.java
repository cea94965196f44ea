package dev.tollgate.worker;

import dev.tollgate.model.Recipient;
import dev.tollgate.relay.hop.Forwarder;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.ConfigFile;
import dev.tollgate.transport.Connection;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Mesh;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tls;
import dev.tollgate.transport.Watched;
import io.vertx.core.Context;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running worker, put together from its configuration file. One event loop owns all its state. */
public final class Worker implements AutoCloseable {
    private static final long COUNTED_MS = 2000;
    private static final long TICK_MS = 100;
    private static final int MOST_STREAMS = 20_000;

    /** On loopback the emulator holds what is in flight, and the kernel would keep megabytes for each stalled stream. */
    private static final int LOOPBACK_BUFFER_BYTES = 64 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

    private final Deque<Runnable> stopSteps = new ArrayDeque<>();
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private volatile long calledAtMs = Long.MIN_VALUE;
    private long millicores;
    private @Nullable Long processId;
    private boolean warnedOfStray;

    private Worker() {}

    /** Returns once it listens. {@code /health} says when an agent counts it. */
    public static Worker start(Path configFile) throws IOException {
        Worker worker = new Worker();
        try {
            worker.assemble(ConfigFile.watch(configFile));
            return worker;
        } catch (IOException | RuntimeException fault) {
            worker.close();
            throw fault;
        }
    }

    /** It fails when the process should end, as when its certificate has expired. */
    public CompletableFuture<Void> failure() {
        return failure;
    }

    @Override
    public synchronized void close() {
        while (!stopSteps.isEmpty()) {
            stopSteps.pop().run();
        }
    }

    private void assemble(Watched<NodeConfig> file) throws IOException {
        stopSteps.push(file::close);
        NodeConfig config = file.get();
        Tls tls = config.security() == null ? null : new Tls(config.security());
        if (tls != null) {
            stopSteps.push(tls::close);
            processId = new SecureRandom().nextLong();
            // A worker's file lists only the peers that it dials, so those that give it orders are known by name.
            Pattern commanders = Pattern.compile("driver|" + Pattern.quote(config.site()) + "-agent-[0-9]+");
            file.follow(changed -> tls.expectCallers(changed.peers(), commanders));
        }
        EventLoops loops = new EventLoops();
        stopSteps.push(loops::close);
        if (tls != null) {
            tls.failOnceExpired(loops.vertx(), failure);
        }
        Context loop = loops.next();
        Recipient self = Recipient.atSite(config.founding().clusterId(), config.name(), config.site());
        Workshop workshop = new Workshop();
        Forwarder forwarder = new Forwarder(
                loops.vertx(),
                tls,
                file::get,
                workshop,
                new Forwarder.Limits(MOST_STREAMS, tls == null ? LOOPBACK_BUFFER_BYTES : -1, 0));
        loops.listenOn(
                loop, Address.parse(Objects.requireNonNull(config.listen().bulk())), forwarder::listen);
        loop.runOnContext(ignored -> loops.vertx().setPeriodic(TICK_MS, timer -> workshop.advance(millicores)));
        new Mesh<Note>(
                        loops,
                        tls,
                        Note.class,
                        (note, from) -> loop.runOnContext(ignored -> receive(note, self, from, workshop, forwarder)))
                .listen(Address.parse(config.listen().mesh()));
        HealthPage.listen(
                loops, Address.parse(config.listen().http()), tls, () -> calledAtMs > Monotonic.millis() - COUNTED_MS);
        LOG.info("{} listens at {}", config.name(), config.listen().mesh());
    }

    /** An answer would have another site's lost worker counted as healthy. */
    private void warnOfStray(Recipient to, Recipient self) {
        if (!warnedOfStray) {
            warnedOfStray = true;
            LOG.warn(
                    "Dropped a roll call: it is for {}, and this is {}. Give its agent the current configuration.",
                    to,
                    self);
        }
    }

    private void receive(Note note, Recipient self, Connection<Note> from, Workshop workshop, Forwarder forwarder) {
        if (note instanceof Note.RollCall call) {
            if (call.to() != null && call.to().mismatchWith(self) != null) {
                warnOfStray(call.to(), self);
                return;
            }
            calledAtMs = Monotonic.millis();
            millicores = call.millicores();
            workshop.setMemoryMb(Objects.requireNonNullElse(call.memoryMb(), Long.MAX_VALUE));
        }
        if (note instanceof Note.RollCall || note instanceof Note.Hello) {
            workshop.heardFrom(from);
            from.send(new Note.Heartbeat(Monotonic.millis(), millicores, processId, true));
        } else if (note instanceof Note.Start start) {
            workshop.start(
                    start.job(),
                    start.deadlineMs(),
                    new DriverLink(from, Boolean.TRUE.equals(start.mayRejoin())),
                    forwarder);
        } else if (note instanceof Note.Rejoin rejoin) {
            workshop.rejoin(rejoin, from, forwarder);
        } else if (note instanceof Note.Extend extend) {
            workshop.extend(extend.job(), extend.deadlineMs());
        } else if (note instanceof Note.Pace pace) {
            workshop.pace(pace.job(), pace.speed());
        } else if (note instanceof Note.Stop stop) {
            workshop.stop(stop.job());
        }
    }
}
