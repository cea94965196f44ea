package dev.tollgate.testbed.wan;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The proxy. One thread owns all its state, and its methods may be called from any other. */
public final class Emulator implements AutoCloseable {
    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final WanAlarms alarms = new WanAlarms(loop);
    private final Set<WanConnection> connections = new HashSet<>();
    private final WanNetwork network;
    private final Set<String> listening = new HashSet<>();

    /** By the address at which each listens. */
    private volatile Map<String, Gate> gates = Map.of();

    /** Returns once every gate listens. */
    public Emulator(WanConfig config) throws IOException {
        network = new WanNetwork(config.topology(), config.bulkScale());
        try {
            openGates(config.gates());
        } catch (IOException taken) {
            close();
            throw taken;
        }
    }

    /** Takes up other sites, links and gates. Open connections go on. */
    public synchronized void rewire(WanConfig config) throws IOException {
        loop.submit(() -> {
                    network.takeUp(config.topology(), config.bulkScale());
                    connections.forEach(WanConnection::cutsChanged);
                })
                .syncUninterruptibly();
        openGates(config.gates());
    }

    /** A replica that moves to another site keeps its address, so a listener outlives the gate that it was made for. */
    private void openGates(List<Gate> wanted) throws IOException {
        gates = wanted.stream().collect(Collectors.toUnmodifiableMap(Gate::listen, gate -> gate));
        for (Gate gate : wanted) {
            if (!listening.contains(gate.listen())) {
                ChannelFuture bound = listen(gate.listen()).awaitUninterruptibly();
                if (!bound.isSuccess()) {
                    throw new IOException("cannot listen on " + gate.listen() + ": " + bound.cause(), bound.cause());
                }
                listening.add(gate.listen());
            }
        }
    }

    public Cuts cuts() {
        return onLoop(network::cuts);
    }

    /** Returns the cuts that are then in force. */
    public Cuts changeCuts(UnaryOperator<Cuts> change) {
        return onLoop(() -> {
            network.setCuts(change.apply(network.cuts()));
            connections.forEach(WanConnection::cutsChanged);
            return network.cuts();
        });
    }

    public List<LinkTraffic> traffic() {
        return onLoop(network::traffic);
    }

    int openConnections() {
        return onLoop(connections::size);
    }

    @Override
    public void close() {
        alarms.close();
        loop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private ChannelFuture listen(String address) {
        return new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel caller) {
                        Gate gate = gates.get(address);
                        if (gate == null) {
                            var unused = caller.close();
                            return;
                        }
                        WanConnection connection = new WanConnection(gate, caller, network, alarms);
                        connections.add(connection);
                        connection.open(() -> connections.remove(connection));
                    }
                })
                .bind(WanAddresses.parse(address));
    }

    private <T> T onLoop(Callable<T> task) {
        return loop.submit(task).syncUninterruptibly().getNow();
    }
}
