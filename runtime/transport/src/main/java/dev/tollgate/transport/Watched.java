package dev.tollgate.transport;

import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A value that is read from files, and again when they change. The last value stands until a change can be read. */
public final class Watched<T> implements AutoCloseable {
    /** Reads the files. */
    public interface Reader<T> {
        T read() throws IOException, GeneralSecurityException;
    }

    private static final long POLL_MS = 500;
    private static final Logger LOG = LoggerFactory.getLogger(Watched.class);
    private static final ScheduledExecutorService POLLER = Executors.newSingleThreadScheduledExecutor(task -> {
        Thread thread = new Thread(task, "file-watch");
        thread.setDaemon(true);
        return thread;
    });

    private final List<Path> files;
    private final Reader<T> reader;
    private final ScheduledFuture<?> polling;
    private List<Object> stamps;
    private volatile T value;
    private volatile boolean stale;
    private volatile Consumer<T> listener = changed -> {};

    public Watched(List<Path> files, Reader<T> reader) throws IOException {
        this.files = files;
        this.reader = reader;
        stamps = stamps(files);
        try {
            value = reader.read();
        } catch (GeneralSecurityException fault) {
            throw new InvalidInputException(
                    "security", "cannot be used: " + fault.getMessage() + " (in " + files + ")");
        }
        polling = POLLER.scheduleWithFixedDelay(Errors.logged(this::poll), POLL_MS, POLL_MS, TimeUnit.MILLISECONDS);
    }

    public T get() {
        return value;
    }

    /** Whether the files hold a change that was refused. */
    public boolean stale() {
        return stale;
    }

    /** Calls the one listener with the present value, and then with each new one. */
    public synchronized void follow(Consumer<T> follower) {
        listener = follower;
        follower.accept(value);
    }

    synchronized void poll() {
        List<Object> now = stamps(files);
        // What made a change unusable, such as a file's mode or the date, may pass with no trace in its stamps.
        boolean changed = !now.equals(stamps);
        if (!changed && !stale) {
            return;
        }
        stamps = now;
        try {
            value = reader.read();
            listener.accept(value);
            stale = false;
            LOG.info("Read {} again", files);
        } catch (IOException | GeneralSecurityException | RuntimeException fault) {
            stale = true;
            if (changed) {
                LOG.warn("Keeping the last good version of {}: {}", files, fault.getMessage());
            }
        }
    }

    private static List<Object> stamps(List<Path> files) {
        List<Object> stamps = new ArrayList<>();
        for (Path file : files) {
            try {
                BasicFileAttributes about = Files.readAttributes(file, BasicFileAttributes.class);
                stamps.add(Arrays.asList(about.lastModifiedTime(), about.size(), about.fileKey()));
            } catch (IOException missing) {
                stamps.add("missing");
            }
        }
        return stamps;
    }

    @Override
    public void close() {
        polling.cancel(false);
    }
}
