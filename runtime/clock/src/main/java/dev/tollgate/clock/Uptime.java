package dev.tollgate.clock;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.function.LongSupplier;

/** Linux's CLOCK_BOOTTIME in nanoseconds, as {@code /proc/uptime} shows it. One thread at a time may read it. */
final class Uptime implements LongSupplier {
    /** It stays open, so that a process that has run out of descriptors can still tell the time. */
    private final RandomAccessFile file;

    private final byte[] line = new byte[64];

    Uptime(String path) throws FileNotFoundException {
        file = new RandomAccessFile(path, "r");
    }

    /**
     * Without {@code /proc}, as on macOS, only the date runs during a suspend. Setting it forward then counts as a
     * suspend too, which can end a lease early but never late.
     */
    static LongSupplier ofThisMachine() {
        try {
            return new Uptime("/proc/uptime");
        } catch (FileNotFoundException noProc) {
            return () -> System.currentTimeMillis() * 1_000_000;
        }
    }

    @Override
    public long getAsLong() {
        try {
            file.seek(0);
            String figures = new String(line, 0, file.read(line), StandardCharsets.US_ASCII);
            return Math.round(Double.parseDouble(figures.substring(0, figures.indexOf(' '))) * 1e9);
        } catch (IOException fault) {
            throw new UncheckedIOException("The machine's uptime cannot be read.", fault);
        }
    }
}
