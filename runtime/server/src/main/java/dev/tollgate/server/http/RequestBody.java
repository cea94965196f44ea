package dev.tollgate.server.http;

import io.vertx.core.buffer.Buffer;

/** A request body. It takes room as bytes arrive, so that a client that only announces a large body holds none. */
final class RequestBody {
    private final int maxBytes;
    private final Room.Kinds rooms;
    private final String caller;
    private Buffer bytes = Buffer.buffer(0);
    private Runnable giveBack = () -> {};
    private int size;

    RequestBody(int maxBytes, Room.Kinds rooms, String caller) {
        this.maxBytes = maxBytes;
        this.rooms = rooms;
        this.caller = caller;
    }

    void add(Buffer chunk) {
        size += chunk.length();
        if (size > maxBytes) {
            throw tooLarge(maxBytes);
        }
        hold(size);
        bytes.appendBuffer(chunk);
    }

    /** For what is made of the body, beyond the usual. */
    void countAlso(long more) {
        hold(size + more);
    }

    private void hold(long total) {
        free();
        Runnable taken = rooms.forBody(size).take(caller, total);
        if (taken == null) {
            bytes = Buffer.buffer(0);
            throw new HttpRefusal(
                    429, "", "This token has its share of the node's room for bodies. Send it again shortly.");
        }
        giveBack = taken;
    }

    byte[] take() {
        byte[] whole = bytes.getBytes();
        bytes = Buffer.buffer(0);
        return whole;
    }

    void free() {
        giveBack.run();
        giveBack = () -> {};
    }

    static HttpRefusal tooLarge(int maxBytes) {
        return new HttpRefusal(413, "", "The body is over this path's limit of " + maxBytes + " bytes. Send less.");
    }
}
