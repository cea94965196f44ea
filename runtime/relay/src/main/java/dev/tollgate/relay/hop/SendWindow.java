package dev.tollgate.relay.hop;

import dev.tollgate.relay.link.ReceiveWindow;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Holds one read to the limit that its {@link ReceiveWindow} has given. Within that, its flow's throttle decides. */
final class SendWindow implements Throttle {
    /** Grants come under the link's lock, so there is no other. */
    private final OutgoingLink link;

    private final Throttle flow;
    private final IntConsumer granted = this::grant;
    private @Nullable IntConsumer read;
    private int heldBackBytes;
    private long sentBytes;
    private long limitBytes = ReceiveWindow.ROOM_BYTES;

    SendWindow(OutgoingLink link, Throttle flow) {
        this.link = link;
        this.flow = flow;
    }

    @Override
    public int chunkBytes() {
        return flow.chunkBytes();
    }

    @Override
    public void ask(int bytes, IntConsumer asking) {
        synchronized (link) {
            read = asking;
            heldBackBytes = bytes;
            passOn();
        }
    }

    @Override
    public void withdraw(IntConsumer asking) {
        synchronized (link) {
            heldBackBytes = 0;
            flow.withdraw(granted);
        }
    }

    /** Limits may arrive in any order. */
    void raise(long bytes) {
        synchronized (link) {
            limitBytes = Math.max(limitBytes, bytes);
            passOn();
        }
    }

    private void passOn() {
        int bytes = (int) Math.min(heldBackBytes, limitBytes - sentBytes);
        if (bytes > 0) {
            heldBackBytes = 0;
            flow.ask(bytes, granted);
        }
    }

    private void grant(int bytes) {
        sentBytes += bytes;
        if (read != null) {
            read.accept(bytes);
        }
    }
}
