package dev.tollgate.server.http;

import io.vertx.core.buffer.Buffer;
import java.util.regex.Pattern;

/** A request body. It takes room as bytes arrive, so that a client that only announces a large body holds none. */
final class RequestBody {
    /** Room is needed before a batch can be parsed, so a glance tells whether it submits or reads. */
    private static final Pattern SUBMIT_OR_READ = Pattern.compile("\"(?:query\"\\s{0,8}:|get\")");

    private static final Pattern ENDING = Pattern.compile("\"(?:complete|cancel)\"");

    private static final int LONGEST_MATCH = 16;

    private final Endpoint endpoint;
    private final Room.Kinds rooms;
    private final String caller;
    private Buffer bytes = Buffer.buffer(0);
    private Runnable giveBack = () -> {};
    private int size;
    private boolean aboutLeases;
    private boolean hasEndings;

    RequestBody(Endpoint endpoint, Room.Kinds rooms, String caller) {
        this.endpoint = endpoint;
        this.rooms = rooms;
        this.caller = caller;
        aboutLeases = endpoint.cargo() != Endpoint.Cargo.OTHER;
    }

    void add(Buffer chunk) {
        size += chunk.length();
        if (size > endpoint.maxBodyBytes()) {
            throw tooLarge(endpoint.maxBodyBytes());
        }
        bytes.appendBuffer(chunk);
        if (aboutLeases && endpoint.cargo() == Endpoint.Cargo.OPS) {
            String latest = bytes.getString(Math.max(0, size - chunk.length() - LONGEST_MATCH), size, "ISO-8859-1");
            aboutLeases = size <= Limits.QUERY_BYTES
                    && !SUBMIT_OR_READ.matcher(latest).find();
            hasEndings = aboutLeases && (hasEndings || ENDING.matcher(latest).find());
        }
        hold(size);
    }

    boolean isAboutLeases() {
        return aboutLeases;
    }

    /** Without tokens all are one caller, so a flood of batches must still leave room and turns for bodies of other kinds. */
    String kind() {
        return caller + " " + endpoint.path() + (hasEndings ? " endings" : "")
                + (size <= Limits.TINY_BODY_BYTES ? "" : " larger");
    }

    /** For a batch that has been parsed, whose ops take more than its text. */
    void countOps(int count, boolean allAboutLeases) {
        aboutLeases &= allAboutLeases;
        hold(size + (long) Limits.REFUSAL_BYTES * count);
    }

    private void hold(long total) {
        free();
        Runnable taken = aboutLeases
                ? rooms.leaseBodies().take(kind(), total)
                : rooms.forBody(size).take(caller, total);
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
