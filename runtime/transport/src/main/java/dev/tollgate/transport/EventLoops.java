package dev.tollgate.transport;

import io.netty.channel.Channel;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The few threads on which all of a process's connections run. Clients get one for each core, up to {@value #MOST}.
 * Other nodes get half as many to themselves, and at least one, so that no client can make this node look dead.
 */
public final class EventLoops implements AutoCloseable {
    private static final int MOST = 8;

    private final Vertx vertx;
    private final Doorway doorway = new Doorway();
    private final List<Context> loops = new CopyOnWriteArrayList<>();
    private final List<Context> clientLoops = new CopyOnWriteArrayList<>();
    private final AtomicInteger turn = new AtomicInteger();

    public EventLoops() {
        int count = Math.min(MOST, Runtime.getRuntime().availableProcessors());
        int forNodes = Math.max(1, count / 2);
        vertx = Vertx.builder()
                .withTransport(VertxInternals.transportOf(doorway))
                .with(new VertxOptions()
                        .setEventLoopPoolSize(forNodes + count)
                        .setAddressResolverOptions(HostNames.forVertx())
                        .setWorkerPoolSize(2)
                        .setInternalBlockingPoolSize(2)
                        .setFileSystemOptions(new FileSystemOptions()
                                .setClassPathResolvingEnabled(false)
                                .setFileCachingEnabled(false)))
                .build();
        for (int loop = 0; loop < forNodes + count; loop++) {
            List<Context> group = loop < forNodes ? loops : clientLoops;
            vertx.deployVerticle(context -> Future.succeededFuture(group.add(context)))
                    .await();
        }
    }

    public Vertx vertx() {
        return vertx;
    }

    /** Each of the loops for other nodes, in turn. */
    public Context next() {
        return loops.get(Math.floorMod(turn.getAndIncrement(), loops.size()));
    }

    /** Starts one server on every loop for other nodes. They share the address, and take its connections in turn. */
    public <S> List<S> listen(Address address, Supplier<Future<S>> server) throws IOException {
        return listen(loops, address, server);
    }

    public <S> List<S> listenForClients(Address address, Supplier<Future<S>> server) throws IOException {
        return listen(clientLoops, address, server);
    }

    /** Call it before listening at the address. */
    public void limitClients(Address address, ClientConnections connections) {
        doorway.guard(address.port(), connections);
    }

    void limitHandshakes(Address address, Handshakes<Channel> handshakes) {
        doorway.guard(address.port(), handshakes);
    }

    /** For a server whose state belongs to one loop. */
    public <S> void listenOn(Context loop, Address address, Function<Address, Future<S>> server) throws IOException {
        listen(List.of(loop), address, () -> server.apply(address));
    }

    private static <S> List<S> listen(List<Context> group, Address address, Supplier<Future<S>> server)
            throws IOException {
        List<S> servers = new CopyOnWriteArrayList<>();
        for (Context loop : group) {
            CompletableFuture<S> started = new CompletableFuture<>();
            loop.runOnContext(ignored -> Future.succeededFuture()
                    .compose(nothing -> server.get())
                    .onComplete(started::complete, started::completeExceptionally));
            try {
                servers.add(started.get());
            } catch (ExecutionException | InterruptedException fault) {
                throw new IOException("Cannot listen on " + address + ": " + fault.getMessage(), fault);
            }
        }
        return servers;
    }

    @Override
    public void close() {
        vertx.close().await();
    }
}
