package dev.tollgate.server.http;

import io.vertx.core.buffer.Buffer;
import java.util.concurrent.Semaphore;

/** A request body. It takes room as bytes arrive, so that a client that only announces a large body holds none. */
final class RequestBody {
    private final int maxBytes;
    private final Semaphore smallRoom;
    private final Semaphore largeRoom;
    private Buffer bytes;
    private int held;

    RequestBody(int maxBytes, Semaphore smallRoom, Semaphore largeRoom, int expected) {
        this.maxBytes = maxBytes;
        this.smallRoom = smallRoom;
        this.largeRoom = largeRoom;
        bytes = Buffer.buffer(expected);
    }

    void add(Buffer chunk) {
        int size = held + chunk.length();
        if (size > maxBytes) {
            throw tooLarge(maxBytes);
        }
        free();
        if (!roomFor(size).tryAcquire(size)) {
            throw new HttpRefusal(429, "", "This node has no room for more bodies now. Send it again shortly.");
        }
        held = size;
        bytes.appendBuffer(chunk);
    }

    byte[] take() {
        byte[] whole = bytes.getBytes();
        bytes = Buffer.buffer(0);
        return whole;
    }

    void free() {
        roomFor(held).release(held);
        held = 0;
    }

    static HttpRefusal tooLarge(int maxBytes) {
        return new HttpRefusal(413, "", "The body is over this path's limit of " + maxBytes + " bytes. Send less.");
    }

    private Semaphore roomFor(int size) {
        return size <= Limits.SMALL_BODY_BYTES ? smallRoom : largeRoom;
    }
}
