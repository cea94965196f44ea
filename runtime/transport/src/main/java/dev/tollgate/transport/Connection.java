package dev.tollgate.transport;

import dev.tollgate.formats.Binary;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.NetSocket;
import io.vertx.core.parsetools.RecordParser;
import java.nio.channels.SelectableChannel;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection between two nodes. Its public methods may be called from any thread.
 *
 * <p>A frame is a 4-byte length and a run of messages. A negative length is a receipt: it has no body, and its low bits
 * count the frames received. A cut or a paused peer closes nothing, so missing receipts are the only sign of them.
 * A packet costs far more than its bytes, so a receipt leaves with the next frame, unless none comes soon.
 */
public final class Connection<T> {
    /** Past this many unsent messages, more are dropped. */
    public static final int MAX_QUEUED = 131_072;

    static final int MAX_FRAME_BYTES = 64 << 20;
    static final long OVERDUE_MS = 600;
    static final long DEAD_MS = 3000;

    private static final int HEADER_BYTES = 4;
    private static final int FULL_FRAME_BYTES = 64 << 10;
    private static final long RECEIPT_DELAY_MS = 100;
    private static final long IDLE_MS = 600_000;
    private static final long NEVER = Long.MAX_VALUE;
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

    private record Queued<T>(T message, Runnable left, BooleanSupplier wanted) {}

    private final Context loop;
    private final String peer;
    private final Class<T> type;
    private final Mesh.Receiver<T> receiver;
    private final Queue<Queued<T>> queue = new ConcurrentLinkedQueue<>();
    private final AtomicInteger queued = new AtomicInteger();
    private final AtomicBoolean flushDue = new AtomicBoolean();
    private final RecordParser parser = RecordParser.newFixed(HEADER_BYTES, this::read);

    private volatile long awaitedSinceMs = Monotonic.millis();
    private volatile long closedAtMs = NEVER;
    private volatile long lastSentMs = Monotonic.millis();
    private volatile boolean everHeard;
    private volatile boolean dialled;

    private @Nullable NetSocket socket;
    private @Nullable T nextToWrite;
    private int framesSent;
    private int framesReceived;
    private boolean inFrame;
    private long receiptOwedSinceMs = NEVER;
    private boolean receiptTimerSet;
    private long lastReceiptMs = Monotonic.millis();
    private long midFrameAtMs;

    Connection(Context loop, String peer, Class<T> type, Mesh.Receiver<T> receiver) {
        this.loop = loop;
        this.peer = peer;
        this.type = type;
        this.receiver = receiver;
        loop.runOnContext(ignored -> Patrol.of(loop).add(this));
    }

    /** False if the message was dropped, because the connection is closed or its queue is full. */
    public boolean send(T message) {
        return send(message, () -> {});
    }

    /** Runs {@code left} once, when the message is no longer held here, whether it was sent or dropped. */
    public boolean send(T message, Runnable left) {
        return send(message, left, () -> true);
    }

    /** Asks {@code wanted}, on the loop, when the message's turn has come, and drops it if that is false. */
    public boolean send(T message, Runnable left, BooleanSupplier wanted) {
        if (closed() || queued.get() >= MAX_QUEUED) {
            left.run();
            return false;
        }
        queued.incrementAndGet();
        queue.add(new Queued<>(message, left, wanted));
        if (!flushDue.get() && flushDue.compareAndSet(false, true)) {
            loop.runOnContext(ignored -> flush());
        }
        return true;
    }

    /** For a caller that waits for a reply: keeps receipts coming, so that silence is noticed. */
    public void keepWatching() {
        if (Monotonic.millis() - lastSentMs > OVERDUE_MS / 3 && awaitedSinceMs == NEVER) {
            lastSentMs = Monotonic.millis();
            loop.runOnContext(ignored -> write(new byte[0]));
        }
    }

    /** Once true, it stays so, and any message that was sent may have been lost. */
    public boolean closed() {
        return closedAtMs != NEVER;
    }

    /** Whether it is closed, or a receipt is late. It is then worth trying another node as well. */
    public boolean doubtful() {
        return closed() || awaitedSinceMs < Monotonic.millis() - OVERDUE_MS;
    }

    /** Whether the peer has shown that it receives, and nothing since suggests otherwise. */
    public boolean proven() {
        return everHeard && !doubtful();
    }

    /** Whether this node opened it, so that its other end is at an address that this node chose. */
    public boolean isDialled() {
        return dialled;
    }

    void markDialled() {
        dialled = true;
    }

    /** Called on the loop, once it is open. */
    SelectableChannel channel() {
        return VertxInternals.selectableOf(Objects.requireNonNull(socket));
    }

    boolean everHeard() {
        return everHeard;
    }

    boolean closedBefore(long millis) {
        return closedAtMs < millis;
    }

    /** Called on the loop. */
    void open(NetSocket opened) {
        if (closed()) {
            opened.close();
            return;
        }
        socket = opened;
        awaitedSinceMs = NEVER;
        opened.handler(this::received);
        opened.drainHandler(ignored -> flush());
        opened.closeHandler(ignored -> close("closed by the peer"));
        opened.exceptionHandler(fault -> close(fault.toString()));
        flush();
    }

    /** Called on the loop. */
    void close(String why) {
        if (closed()) {
            return;
        }
        closedAtMs = Monotonic.millis();
        dropQueued();
        if (everHeard) {
            LOG.info("Lost the connection with {}: {}", peer, why);
        }
        if (socket != null) {
            VertxInternals.closeAtOnce(socket);
        }
    }

    /** Called on the loop. Silence counts only since the loop's last stall, and the last piece of a long frame. */
    void closeIfSilent(long nowMs, long stalledAtMs) {
        long patienceMs = socket == null ? 2 * DEAD_MS : DEAD_MS;
        if (Math.max(awaitedSinceMs, Math.max(stalledAtMs, midFrameAtMs)) < nowMs - patienceMs) {
            close("no receipt for " + patienceMs + " ms");
        } else if (Math.max(lastSentMs, lastReceiptMs) < nowMs - IDLE_MS) {
            close("idle");
        }
    }

    private void flush() {
        flushDue.set(false);
        if (closed()) {
            dropQueued();
        }
        while (socket != null && !queue.isEmpty() && !socket.writeQueueFull()) {
            nextToWrite = takeWanted();
            if (nextToWrite != null) {
                write(Binary.encodeRun(this::takeNextToWrite, FULL_FRAME_BYTES));
            }
        }
    }

    private @Nullable T takeNextToWrite() {
        T taken = nextToWrite;
        nextToWrite = null;
        return taken != null ? taken : takeWanted();
    }

    private @Nullable T takeWanted() {
        Queued<T> next = takeQueued();
        while (next != null && !next.wanted.getAsBoolean()) {
            next = takeQueued();
        }
        return next == null ? null : next.message;
    }

    private @Nullable Queued<T> takeQueued() {
        Queued<T> next = queue.poll();
        if (next != null) {
            queued.decrementAndGet();
            next.left.run();
        }
        return next;
    }

    private void dropQueued() {
        while (takeQueued() != null) {}
    }

    private void write(byte[] body) {
        if (socket != null && !closed()) {
            framesSent++;
            lastSentMs = Monotonic.millis();
            awaitedSinceMs = Math.min(awaitedSinceMs, lastSentMs);
            socket.write(withOwedReceipt(Buffer.buffer(2 * HEADER_BYTES + body.length))
                    .appendInt(body.length)
                    .appendBytes(body));
        }
    }

    private void received(Buffer bytes) {
        parser.handle(bytes);
        if (inFrame) {
            // A long frame on a slow link is silence at neither end: the peer's receipts wait behind it.
            midFrameAtMs = Monotonic.millis();
            sendReceiptSoon();
        }
    }

    private void read(Buffer record) {
        if (closed()) {
            return;
        }
        if (inFrame) {
            inFrame = false;
            parser.fixedSizeMode(HEADER_BYTES);
            countFrame();
            deliver(record.getBytes());
            return;
        }
        int length = record.getInt(0);
        if (length < 0) {
            everHeard = true;
            awaitedSinceMs = length == receiptFor(framesSent) ? NEVER : Monotonic.millis();
        } else if (length == 0) {
            countFrame();
        } else if (length > MAX_FRAME_BYTES) {
            refuse("a frame of " + length + " bytes");
        } else {
            inFrame = true;
            parser.fixedSizeMode(length);
        }
    }

    private void deliver(byte[] frame) {
        try {
            Binary.decodeRun(frame, type).forEach(message -> receiver.receive(message, this));
        } catch (RuntimeException fault) {
            refuse(fault.toString());
        }
    }

    private void refuse(String what) {
        LOG.warn("{} sent what this node cannot handle: {}", peer, what);
        close("unreadable");
    }

    private void countFrame() {
        framesReceived++;
        sendReceiptSoon();
    }

    private void sendReceiptSoon() {
        if (receiptOwedSinceMs == NEVER) {
            receiptOwedSinceMs = Monotonic.millis();
            sendReceiptIfDue();
        }
    }

    private void sendReceiptIfDue() {
        if (receiptTimerSet || receiptOwedSinceMs == NEVER || socket == null || closed()) {
            return;
        }
        long leftMs = receiptOwedSinceMs + RECEIPT_DELAY_MS - Monotonic.millis();
        if (leftMs <= 0) {
            socket.write(withOwedReceipt(Buffer.buffer(HEADER_BYTES)));
            return;
        }
        receiptTimerSet = true;
        loop.owner().setTimer(leftMs, timer -> {
            receiptTimerSet = false;
            sendReceiptIfDue();
        });
    }

    private Buffer withOwedReceipt(Buffer bytes) {
        if (receiptOwedSinceMs == NEVER) {
            return bytes;
        }
        receiptOwedSinceMs = NEVER;
        lastReceiptMs = Monotonic.millis();
        return bytes.appendInt(receiptFor(framesReceived));
    }

    private static int receiptFor(int frames) {
        return frames | Integer.MIN_VALUE;
    }
}
