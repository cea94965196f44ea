package dev.tollgate.spark.run;

import java.io.File;
import java.io.IOException;
import java.io.Serializable;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.spark.SparkConf;
import org.apache.spark.util.ThreadUtils;

/**
 * The driver that some scratch folders belong to. A stopped or killed one can start no job, so each executor deletes them as
 * it exits.
 *
 * @param prefix of their names
 */
record ScratchOwner(String prefix, String host, int port) implements Serializable {
    private static final String KIND = "query-";

    /** For the files of a site whose executors were killed along with their driver. */
    private static final Duration ORPHAN_AGE = Duration.ofDays(7);

    /** Far less than an orphan's age. */
    static final Duration FRESH_EVERY = Duration.ofHours(1);

    /** A driver that stops closes its port soon after it has told its executors to go. */
    private static final int PATIENCE_MS = 5000;

    private static final Set<String> WATCHED = ConcurrentHashMap.newKeySet();

    static ScratchOwner of(SparkConf driver) {
        return new ScratchOwner(
                KIND + UUID.randomUUID() + "-", driver.get("spark.driver.host"), driver.getInt("spark.driver.port", 0));
    }

    /** Also deletes any orphans of other drivers. */
    void delete(String scratch, String folder) {
        long orphanedMs = System.currentTimeMillis() - ORPHAN_AGE.toMillis();
        deleteIf(
                scratch,
                file -> file.getName().equals(folder)
                        || (file.getName().startsWith(KIND) && !owns(file) && file.lastModified() < orphanedMs));
    }

    /** Until the timer is shut down, no other driver takes its folders there for orphans. A cache keeps one for any time. */
    ScheduledExecutorService keepFresh(String scratch, Duration period) {
        ScheduledExecutorService timer = ThreadUtils.newDaemonSingleThreadScheduledExecutor("tollgate-scratch");
        var unused = timer.scheduleWithFixedDelay(
                () -> list(scratch, this::owns).forEach(folder -> folder.setLastModified(System.currentTimeMillis())),
                period.toMillis(),
                period.toMillis(),
                TimeUnit.MILLISECONDS);
        return timer;
    }

    String newFolder() {
        return prefix + UUID.randomUUID();
    }

    void deleteAll(String scratch) {
        deleteIf(scratch, this::owns);
    }

    /** On an executor. One that leaves while its driver lives deletes nothing, since a query may still need the files. */
    void deleteWhenItEnds(String scratch) {
        if (WATCHED.add(scratch + "/" + prefix)) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                if (endsSoon()) {
                    deleteAll(scratch);
                }
            }));
        }
    }

    private boolean endsSoon() {
        try (Socket driver = new Socket()) {
            driver.connect(new InetSocketAddress(host, port), PATIENCE_MS);
            driver.setSoTimeout(PATIENCE_MS);
            return driver.getInputStream().read() < 0;
        } catch (SocketTimeoutException alive) {
            return false;
        } catch (IOException gone) {
            return true;
        }
    }

    private boolean owns(File file) {
        return file.getName().startsWith(prefix);
    }

    private static void deleteIf(String scratch, Predicate<File> unwanted) {
        list(scratch, unwanted).forEach(FileUtils::deleteQuietly);
    }

    private static Stream<File> list(String scratch, Predicate<File> chosen) {
        return Stream.ofNullable(new File(scratch).listFiles(chosen::test)).flatMap(Stream::of);
    }
}
