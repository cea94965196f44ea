package dev.tollgate.replica;

import static dev.tollgate.replica.Internals.read;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.leader.LogAppender;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AppenderTest {
    /** Ratis sets the next index only afterwards, and meanwhile another thread builds requests from it. */
    @Test
    void forgettingWhatAFollowerAcknowledgedDoesNotSendTheLeaderBackToEntryZero(@TempDir Path root) throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("q", 5);
            cell.awaitAgreement();
            Object leading = null;
            while (leading == null) {
                Object role = read(Internals.division(cell.get(cell.leader())), "role");
                leading = ((AtomicReference<?>) read(role, "leaderState")).get();
            }
            LogAppender appender = (LogAppender)
                    ((Iterable<?>) read(leading, "senders")).iterator().next();
            Method denied =
                    appender.getClass().getDeclaredMethod("getNextIndexForInconsistency", long.class, long.class);
            denied.setAccessible(true);
            TestCell.awaitTrue(() -> appender.getFollower().getMatchIndex() > 3 || !appender.isRunning());
            long next = appender.getFollower().getMatchIndex() + 1;

            denied.invoke(appender, next, 0L);

            assertThat(appender.getFollower().getNextIndex()).isGreaterThanOrEqualTo(next);
            cell.admit("after", 1);
            cell.awaitAgreement();
        }
    }
}
