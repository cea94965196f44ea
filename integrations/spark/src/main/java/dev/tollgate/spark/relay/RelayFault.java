package dev.tollgate.spark.relay;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.Set;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.TaskContext;
import org.apache.spark.util.TaskCompletionListener;
import org.jspecify.annotations.Nullable;

/** A relay refused a request, or did not answer all of it. Only its text comes back from an executor. */
public final class RelayFault extends IOException {
    private static final long serialVersionUID = 1;

    private static final String ANSWERED = "The relay answered ";
    private static final String BROKEN = "A read broke off. ";
    private static final int OVER_DECLARED = 402;

    /** The relay is full, or another node did not answer it. */
    private static final Set<Integer> PASSING = Set.of(429, 502, 503);

    /** Whether the same request may succeed in a moment. */
    final boolean passes;

    private final int status;

    private RelayFault(String message, @Nullable IOException cause, int status, boolean passes) {
        super(message, cause);
        this.status = status;
        this.passes = passes;
    }

    static RelayFault answered(int status, String url, String detail) {
        return new RelayFault(ANSWERED + status + " to " + url + ". " + detail, null, status, PASSING.contains(status));
    }

    /** A silence has had its time already. */
    static RelayFault broken(String message, @Nullable IOException cause) {
        return new RelayFault(BROKEN + message, cause, 0, !(cause instanceof SocketTimeoutException));
    }

    /**
     * Sees to it that this thread's task fails, whoever catches the fault. Hadoop's bzip2 reader takes one for the end of
     * its file, Spark's JSON parser for a malformed record, and {@code ignoreCorruptFiles} for a file to skip.
     */
    static IOException failTask(IOException fault) {
        TaskContext task = TaskContext.get();
        if (task != null) {
            task.addTaskCompletionListener((TaskCompletionListener) ended -> {
                throw new UncheckedIOException(fault.getMessage(), fault);
            });
        }
        return fault;
    }

    boolean isOtherVersion() {
        return status == 412;
    }

    boolean isPastTheEnd() {
        return status == 416;
    }

    boolean isFull() {
        return status == 429;
    }

    public boolean isMissing() {
        return status == 404;
    }

    /** Those of the sites whose relay may have failed a read: the one that its neighbour names, or after a silence all. */
    public static List<String> suspects(Throwable fault, List<String> sites) {
        String text = ExceptionUtils.getStackTrace(fault);
        return text.contains(BROKEN)
                ? sites
                : sites.stream()
                        .filter(site ->
                                text.contains(ANSWERED + 502) && text.contains(" cannot read from " + site + ":"))
                        .toList();
    }

    /** Whether a query failed for reading more than it declared. */
    public static boolean isOverDeclared(Throwable fault) {
        return ExceptionUtils.getStackTrace(fault).contains(ANSWERED + OVER_DECLARED);
    }
}
