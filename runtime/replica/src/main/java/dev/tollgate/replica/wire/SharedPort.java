package dev.tollgate.replica.wire;

import dev.tollgate.replica.store.Threads;
import dev.tollgate.transport.Errors;
import dev.tollgate.transport.Handshakes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.io.netty.buffer.Unpooled;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelInboundHandlerAdapter;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioServerSocketChannel;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioSocketChannel;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Netty's listening channel, which keeps the connections that begin with {@link Wire#MARK} from Netty, and makes them wires. */
public final class SharedPort extends NioServerSocketChannel {
    private static final long FIRST_BYTE_MS = 10_000;

    private final AcceptedWires wires;
    private final Selector selector;

    /** The sockets that have sent nothing yet, with when each came. Its monitor also guards the selector's closing. */
    private final Map<SocketChannel, Long> silent = new LinkedHashMap<>();

    public SharedPort(@Nullable WireTls tls, Wire.Receiver receiver) {
        wires = new AcceptedWires(tls, receiver);
        try {
            selector = Selector.open();
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
        Threads.named("raft-port").newThread(Errors.logged(this::watch)).start();
    }

    @Override
    protected int doReadMessages(List<Object> forNetty) throws IOException {
        SocketChannel socket = javaChannel().accept();
        if (socket != null) {
            synchronized (silent) {
                silent.put(socket, System.nanoTime());
                socket.configureBlocking(false).register(selector, SelectionKey.OP_READ);
                dropSilent();
            }
            selector.wakeup();
        }
        return 0;
    }

    private void watch() {
        List<SelectionKey> ready = new ArrayList<>();
        try {
            while (true) {
                selector.select(ready::add, FIRST_BYTE_MS / 4);
                synchronized (silent) {
                    ready.forEach(this::sort);
                    dropSilent();
                }
                ready.clear();
            }
        } catch (ClosedSelectorException closed) {
            wires.close();
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    /** Anyone can open such sockets, so past a limit each new one ends the oldest. */
    private void dropSilent() {
        long oldestNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(FIRST_BYTE_MS);
        while (!silent.isEmpty()) {
            Map.Entry<SocketChannel, Long> oldest = silent.entrySet().iterator().next();
            if (silent.size() <= Handshakes.LIMIT && oldest.getValue() - oldestNanos > 0) {
                return;
            }
            drop(oldest.getKey());
        }
    }

    private void drop(SocketChannel socket) {
        silent.remove(socket);
        IOUtils.cleanup(null, socket);
    }

    private void sort(SelectionKey key) {
        SocketChannel socket = (SocketChannel) key.channel();
        ByteBuffer first = ByteBuffer.allocate(1);
        try {
            int read = socket.read(first);
            if (read < 0) {
                drop(socket);
            } else if (read > 0) {
                key.cancel();
                silent.remove(socket);
                if (first.get(0) == Wire.MARK) {
                    wires.accept(socket);
                } else {
                    eventLoop().execute(() -> giveToNetty(socket, first.get(0)));
                }
            }
        } catch (IOException | RejectedExecutionException fault) {
            drop(socket);
        }
    }

    private void giveToNetty(SocketChannel socket, byte first) {
        if (!isActive()) {
            IOUtils.cleanup(null, socket);
            return;
        }
        NioSocketChannel connection = new NioSocketChannel(this, socket);
        connection.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object rest) {
                context.fireChannelRead(Unpooled.wrappedBuffer(new byte[] {first}));
                context.fireChannelRead(rest);
                context.pipeline().remove(this);
            }
        });
        pipeline().fireChannelRead(connection).fireChannelReadComplete();
    }

    @Override
    protected void doClose() throws Exception {
        super.doClose();
        wires.close();
        synchronized (silent) {
            selector.close();
            List.copyOf(silent.keySet()).forEach(this::drop);
        }
    }
}
