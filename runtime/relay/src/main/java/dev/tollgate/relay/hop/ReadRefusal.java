package dev.tollgate.relay.hop;

import dev.tollgate.formats.Json;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Why a read is not served. It reaches the reader as RFC 9457 problem details. */
public final class ReadRefusal extends RuntimeException {
    public static final int BEYOND_ALLOWANCE = 402;

    private static final long serialVersionUID = 1;

    private final int status;
    final @Nullable Unsent unsent;

    public ReadRefusal(int status, String detail) {
        this(status, detail, null);
    }

    private ReadRefusal(int status, String detail, @Nullable Unsent unsent) {
        super(detail, null, false, false);
        this.status = status;
        this.unsent = unsent;
    }

    /** As a sender makes it. */
    ReadRefusal of(Unsent read) {
        return new ReadRefusal(status, String.valueOf(getMessage()), read);
    }

    /** {@code where} is such as "on sin>fra". */
    public static ReadRefusal beyondAllowance(String id, long allowedBytes, String where) {
        return new ReadRefusal(
                BEYOND_ALLOWANCE,
                "This read would take " + id + " past the " + allowedBytes + " bytes that it may move " + where
                        + ". Submit a query with a larger gb that replaces it, or read a smaller range.");
    }

    static ReadRefusal notFromANode() {
        return new ReadRefusal(400, "This port serves only other nodes. Call the relay's URL.");
    }

    /** Any other fault is one of a link or a disk on the way. */
    public static int statusOf(Throwable fault) {
        return fault instanceof ReadRefusal refusal ? refusal.status : 502;
    }

    public static void send(Throwable fault, HttpServerResponse response) {
        if (response.closed()) {
            return;
        }
        int status = statusOf(fault);
        String title = HttpResponseStatus.valueOf(status).reasonPhrase();
        if (status == 429 || status == 503) {
            response.putHeader("Retry-After", "1");
        }
        if (fault instanceof ReadRefusal refusal && refusal.unsent != null) {
            response.putHeader(Unsent.HEADER, refusal.unsent.header());
        }
        response.setStatusCode(status)
                .putHeader("Content-Type", "application/problem+json")
                .end(Buffer.buffer(Json.bytes(
                        Map.of("status", status, "title", title, "detail", String.valueOf(fault.getMessage())))));
    }
}
