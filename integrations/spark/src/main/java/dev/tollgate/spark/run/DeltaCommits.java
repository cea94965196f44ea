package dev.tollgate.spark.run;

import dev.tollgate.spark.PlacementException;
import java.util.function.Supplier;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.sql.SparkSession;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the command that this thread runs has committed to a Delta table. Delta then reads its log with more queries,
 * and to refuse one of those would report a change that was made as one that was not.
 */
public final class DeltaCommits {
    /** Delta sets it once it has written a commit's file and derived its checksum. Another thread of the session may, too. */
    static final String LAST_VERSION = "spark.databricks.delta.lastCommitVersionInSession";

    private static final ThreadLocal<DeltaCommits> WATCHED = new ThreadLocal<>();

    private final SparkSession session;
    private final @Nullable String versionBefore;
    private boolean made;

    private DeltaCommits(SparkSession session) {
        this.session = session;
        versionBefore = version();
    }

    /** A command within another is part of it. */
    public static <T> T during(SparkSession session, Supplier<T> command) {
        if (WATCHED.get() != null) {
            return command.get();
        }
        WATCHED.set(new DeltaCommits(session));
        try {
            return command.get();
        } catch (Exception fault) {
            if (anyWasMade() && ExceptionUtils.stream(fault).anyMatch(DeltaCommits::isTollgates)) {
                throw new PlacementException(
                        "Delta made a commit before the statement failed, so its table may have changed. See DESCRIBE"
                                + " HISTORY before you run it again. " + fault.getMessage(),
                        fault);
            }
            throw fault;
        } finally {
            WATCHED.remove();
        }
    }

    /** Each commit sets a new string, which may equal the last one if that was of another table. */
    @SuppressWarnings({"ReferenceEquality", "StringEquality"})
    static boolean anyWasMade() {
        DeltaCommits watched = WATCHED.get();
        if (watched == null) {
            return false;
        }
        watched.made |= watched.version() != watched.versionBefore || isDerivingChecksum();
        return watched.made;
    }

    /** That can take a query, between the commit and the setting. */
    private static boolean isDerivingChecksum() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("writeCommitFile")));
    }

    /** A job that loses its lease ends with Spark's own exception. */
    private static boolean isTollgates(Throwable fault) {
        return fault instanceof PlacementException
                || String.valueOf(fault.getMessage()).contains(HomeLease.CANCELLED_BY);
    }

    private @Nullable String version() {
        return session.sessionState().conf().getConfString(LAST_VERSION, null);
    }
}
