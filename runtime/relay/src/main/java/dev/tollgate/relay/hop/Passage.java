package dev.tollgate.relay.hop;

import dev.tollgate.relay.link.Ask;
import dev.tollgate.relay.link.ReceiveWindow;
import dev.tollgate.relay.link.SpareScheduler;
import io.vertx.core.Context;
import io.vertx.core.http.HttpServerRequest;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Says when one read's bytes may leave on its link. Each chunk waits for the query's floor and for the link's spare at
 * once, and goes with whichever comes first. One event loop uses it.
 *
 * <pre>
 * floor: room at the receiver, and in the flow's Window   -> FloorLine      -> write
 * spare: room at the receiver, and in the link's Window   -> SpareScheduler -> write
 * </pre>
 */
final class Passage {
    private final Context loop;
    private final Flow flow;

    /** Null at a worker, which is one of several senders on its links. */
    private final @Nullable OutgoingLink link;

    /** Null if the read gets no spare. */
    private final SpareScheduler.@Nullable Claim claim;

    /** Both are null if no receipts come. */
    private final Window.@Nullable Share flowShare;

    private final Window.@Nullable Share linkShare;

    private final ReceiveWindow receiver = new ReceiveWindow();
    private long sentBytes;
    private @Nullable Turn turn;

    Passage(Context loop, HttpServerRequest request, ReadRoute route, Flow flow, @Nullable OutgoingLink link) {
        this.loop = loop;
        this.flow = flow;
        this.link = link;
        boolean hasReceipts = Receipts.arePromised(request);
        flowShare = hasReceipts ? flow.window.new Share() : null;
        linkShare = hasReceipts && link != null ? link.window.new Share() : null;
        claim = hasReceipts && link != null && route.rank() != null
                ? flow.claimOn(link, route.owner().tenant(), route.rank(), route.weights())
                : null;
        if (hasReceipts) {
            Receipts.listen(request, this::hearArrived, this::hearTaken);
        }
    }

    static double nowS() {
        return System.nanoTime() / 1e9;
    }

    /** How many bytes the read should have in hand when it asks. */
    int chunkBytes() {
        return Math.max(flow.pacer.chunkBytes(), link == null || claim == null ? 0 : link.grantBytes());
    }

    /** Later tells {@code write} how many of the bytes to send at once. The read then asks again for the rest. */
    void ask(int bytes, IntConsumer write) {
        turn = new Turn(bytes, write);
        joinLines();
    }

    /** Receipts for its last writes may still come. */
    void close() {
        leaveLines();
        if (flowShare != null) {
            flowShare.close();
        }
        if (linkShare != null) {
            linkShare.close();
        }
    }

    private void hearArrived(long bytes) {
        if (flowShare != null) {
            flowShare.hear(bytes, nowS());
        }
        if (linkShare != null) {
            linkShare.hear(bytes, nowS());
        }
    }

    private void hearTaken(long bytes) {
        if (link != null) {
            receiver.hearTaken(bytes, link.window.roundTripS(), nowS());
            joinLines();
        }
    }

    /** The floor comes first, so that a query does not take from others what it has reserved. */
    private void joinLines() {
        Turn own = turn;
        if (own == null) {
            return;
        }
        if (own.onFloor == null && flow.hasFloor && !own.granted.get()) {
            int bytes = roomIn(flowShare, floorLimitBytes(), Math.min(own.bytes, flow.pacer.chunkBytes()));
            if (bytes > 0) {
                own.onFloor = own.new Place(bytes, true);
                flow.floor.ask(own.onFloor, loop.owner());
            }
        }
        if (own.onSpare == null && link != null && claim != null && !own.granted.get()) {
            int bytes = roomIn(linkShare, receiver.limitBytes(), own.bytes);
            if (bytes > 0) {
                own.onSpare = own.new Place(bytes, false);
                link.ask(claim, own.onSpare);
            }
        }
    }

    /** Only the receiver of a read that may use spare tells what it has taken. */
    private long floorLimitBytes() {
        return claim == null ? Long.MAX_VALUE : receiver.floorLimitBytes(flow.floorBytesPerS, flow.window.roundTripS());
    }

    private int roomIn(Window.@Nullable Share share, long limitBytes, int bytes) {
        int held = (int) Math.min(bytes, Math.max(0, limitBytes - sentBytes));
        return share == null || held == 0 ? held : share.room(held, () -> loop.runOnContext(now -> joinLines()));
    }

    private void leaveLines() {
        Turn own = turn;
        turn = null;
        if (own != null && own.onFloor != null) {
            flow.floor.withdraw(own.onFloor);
        }
        if (own != null && own.onSpare != null && link != null && claim != null) {
            link.withdraw(claim, own.onSpare);
        }
    }

    private void send(int bytes, boolean onFloor) {
        Turn own = turn;
        if (own == null) {
            return;
        }
        leaveLines();
        Window.Share limiting = onFloor ? flowShare : linkShare;
        if (limiting != null && !limiting.trySend(bytes, nowS())) {
            ask(own.bytes, own.write);
            return;
        }
        if (onFloor && linkShare != null) {
            linkShare.send(bytes, nowS());
        } else if (!onFloor && flowShare != null) {
            flowShare.skip(bytes);
        }
        if (link != null) {
            link.count(bytes, onFloor);
        }
        sentBytes += bytes;
        own.write.accept(bytes);
    }

    /** One chunk's wait. */
    private final class Turn {
        final int bytes;
        final IntConsumer write;
        final AtomicBoolean granted = new AtomicBoolean();

        @Nullable
        Place onFloor;

        @Nullable
        Place onSpare;

        Turn(int bytes, IntConsumer write) {
            this.bytes = bytes;
            this.write = write;
        }

        /** In one of the two lines. */
        final class Place implements Ask {
            private final int roomBytes;
            private final boolean isFloor;

            Place(int roomBytes, boolean isFloor) {
                this.roomBytes = roomBytes;
                this.isFloor = isFloor;
            }

            @Override
            public int bytes() {
                return roomBytes;
            }

            @Override
            public boolean tryGrant(int grantedBytes) {
                if (granted.getAndSet(true)) {
                    return false;
                }
                loop.runOnContext(now -> send(grantedBytes, isFloor));
                return true;
            }
        }
    }
}
