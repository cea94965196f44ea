package dev.tollgate.spark.relay;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.Set;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.jspecify.annotations.Nullable;

/** A relay refused a request, or did not answer all of it. Only its text comes back from an executor. */
public final class RelayFault extends IOException {
    private static final long serialVersionUID = 1;

    private static final String ANSWERED = "The relay answered ";
    private static final int OVER_DECLARED = 402;

    /** The relay is full, or another node did not answer it. */
    private static final Set<Integer> PASSING = Set.of(429, 502, 503);

    /** Whether the same request may succeed in a moment. */
    final boolean passes;

    private RelayFault(String message, @Nullable IOException cause, boolean passes) {
        super(message, cause);
        this.passes = passes;
    }

    static RelayFault answered(int status, String url, String detail) {
        return new RelayFault(ANSWERED + status + " to " + url + ". " + detail, null, PASSING.contains(status));
    }

    /** A silence has had its time already. */
    static RelayFault broken(String message, @Nullable IOException cause) {
        return new RelayFault(message, cause, !(cause instanceof SocketTimeoutException));
    }

    /** Whether a query failed for reading more than it declared. */
    public static boolean isOverDeclared(Throwable fault) {
        return ExceptionUtils.getStackTrace(fault).contains(ANSWERED + OVER_DECLARED);
    }

    /** Whether a read got no byte for half a minute. */
    public static boolean isSilence(Throwable fault) {
        return ExceptionUtils.getStackTrace(fault).contains(SocketTimeoutException.class.getName());
    }
}
