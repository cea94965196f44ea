package dev.tollgate.testbed.wan;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.function.Supplier;

/** One connection through a gate: the caller's socket, the target's, and a pipe each way between them. */
@SuppressWarnings("FutureReturnValueIgnored") // A socket that fails is closed, and that is relayed.
final class WanConnection extends ChannelInboundHandlerAdapter {
    /** Streams take turns on a full link. Short turns keep a small stream from waiting long behind the large ones. */
    private static final int BULK_TURN_BYTES = 16 << 10;

    private final Gate gate;
    private final SocketChannel caller;
    private final SocketChannel target = new NioSocketChannel();
    private final WanAlarms alarms;
    private final Pipe outward;
    private final Pipe back;
    private boolean dialled;

    WanConnection(Gate gate, SocketChannel caller, WanNetwork network, WanAlarms alarms) {
        this.gate = gate;
        this.caller = caller;
        this.alarms = alarms;
        Gate.Kind asking = gate.kind() == Gate.Kind.BULK ? Gate.Kind.PINNED : gate.kind();
        Supplier<PacketLoss> losses = network.lossBetween(gate.from(), gate.to());
        outward = new Pipe(asking, () -> network.route(gate.from(), gate.to(), asking), losses, alarms);
        back = new Pipe(gate.kind(), () -> network.route(gate.to(), gate.from(), gate.kind()), losses, alarms);
    }

    /** Runs {@code closed} once both sockets have closed. */
    void open(Runnable closed) {
        caller.eventLoop().register(target);
        ChannelPromise connected = target.newPromise();
        relay(caller, new ByteForwarder(caller, connected, outward, alarms));
        relay(target, new ByteForwarder(target, caller.newSucceededFuture(), back, alarms));
        if (gate.kind() == Gate.Kind.BULK) {
            target.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(BULK_TURN_BYTES));
        }
        caller.pipeline().addFirst(this);
        caller.closeFuture().addListener(one -> target.closeFuture().addListener(both -> closed.run()));
        outward.send(0, () -> dial(connected));
        outward.holdForHandshake();
    }

    void cutsChanged() {
        outward.cutsChanged();
        back.cutsChanged();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            abandonIfNeverOpened();
        }
        context.fireUserEventTriggered(event);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        abandonIfNeverOpened();
    }

    /** A caller that gives up during a cut leaves nothing for the target to see, however often it tries. */
    private void abandonIfNeverOpened() {
        if (!dialled && outward.blocked()) {
            outward.discard();
            caller.close();
            target.close();
        }
    }

    private void dial(ChannelPromise connected) {
        dialled = true;
        target.connect(WanAddresses.parse(gate.target()), connected)
                .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    private static void relay(SocketChannel channel, ByteForwarder relay) {
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.pipeline().addLast(relay);
    }
}
