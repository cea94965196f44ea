package dev.tollgate.client;

import dev.tollgate.model.Exchange;
import dev.tollgate.model.QueryRecord;
import org.jspecify.annotations.Nullable;

/** A call that the cluster refused, or that no node answered in time. A rejected query is not one of these. */
public final class TollgateException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final transient @Nullable QueryRecord original;

    TollgateException(int status, String message, @Nullable QueryRecord original) {
        super(message);
        this.status = status;
        this.original = original;
    }

    static TollgateException unanswered(String message) {
        return new TollgateException(Exchange.NO_REPLY, message, null);
    }

    /** The HTTP status, or 0 if the outcome is unknown. The call is then safe to repeat. */
    public int status() {
        return status;
    }

    /** With status 409, the record of the other query that has this ID. */
    public @Nullable QueryRecord original() {
        return original;
    }
}
