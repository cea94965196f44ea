package dev.tollgate.spark.plan;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.spark.util.ThreadUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a process's checks of its folders. One that was empty or unmounted at the start looked hidden, and rights can change. */
public final class FolderWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FolderWatch.class);
    private static final Duration LOCAL_PAUSE = Duration.ofSeconds(2);

    /** A store bills each request, and logs each denial. */
    private static final Duration STORE_PAUSE = Duration.ofMinutes(1);

    /** A lost mount can hang the thread that checks it. */
    private static final int THREADS = 8;

    private final ScheduledExecutorService timer =
            ThreadUtils.newDaemonThreadPoolScheduledExecutor("tollgate-folders", THREADS);

    /** Throws unless each check passes now. A later breach is logged, and then given to {@code end}. */
    public FolderWatch(List<PathCheck> checks, Consumer<String> end) {
        checks.forEach(PathCheck::require);
        for (PathCheck check : checks) {
            long pauseMs = (check.isLocal() ? LOCAL_PAUSE : STORE_PAUSE).toMillis();
            var unused =
                    timer.scheduleWithFixedDelay(() -> repeat(check, end), pauseMs, pauseMs, TimeUnit.MILLISECONDS);
        }
    }

    /** A file system that fails gives a program nothing either, so its outage ends no process. */
    static void repeat(PathCheck check, Consumer<String> end) {
        try {
            check.breach().get().ifPresent(refusal -> {
                LOG.error("Tollgate stops Spark in this process. {}", refusal);
                end.accept(refusal);
            });
        } catch (IOException | RuntimeException fault) {
            LOG.debug("Tollgate cannot tell whether this process could {}.", check.question(), fault);
        }
    }

    /** It interrupts no check, since one may be stopping Spark. */
    @Override
    public void close() {
        timer.shutdown();
    }
}
