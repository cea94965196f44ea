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
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** The proxy. One thread owns all its state, and its methods may be called from any other. */
public final class Emulator implements AutoCloseable {
    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final WanAlarms alarms = new WanAlarms(loop);
    private final Set<WanConnection> connections = new HashSet<>();
    private final WanNetwork network;

    /** Returns once every gate listens. */
    public Emulator(WanConfig config) throws IOException {
        network = new WanNetwork(config.topology(), config.bulkScale());
        for (Gate gate : config.gates()) {
            ChannelFuture bound = listen(gate).awaitUninterruptibly();
            if (!bound.isSuccess()) {
                close();
                throw new IOException("cannot listen on " + gate.listen() + ": " + bound.cause(), bound.cause());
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

    public PacketLoss setLoss(PacketLoss loss) {
        return onLoop(() -> network.setLoss(loss));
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

    private ChannelFuture listen(Gate gate) {
        return new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel caller) {
                        WanConnection connection = new WanConnection(gate, caller, network, alarms);
                        connections.add(connection);
                        connection.open(() -> connections.remove(connection));
                    }
                })
                .bind(WanAddresses.parse(gate.listen()));
    }

    private <T> T onLoop(Callable<T> task) {
        return loop.submit(task).syncUninterruptibly().getNow();
    }
}
