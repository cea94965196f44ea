package dev.tollgate.clock;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.util.function.LongSupplier;

/** Linux's CLOCK_BOOTTIME in nanoseconds, as {@code /proc/uptime} shows it. One thread at a time may read it. */
final class Uptime implements LongSupplier {
    static final long UNKNOWN = Long.MIN_VALUE;

    /** It stays open, so that a process that has run out of descriptors can still tell the time. */
    private final RandomAccessFile file;

    private final byte[] line = new byte[64];

    Uptime(String path) throws FileNotFoundException {
        file = new RandomAccessFile(path, "r");
    }

    /** Without {@code /proc}, as on macOS, it is never known. */
    static LongSupplier ofThisMachine() {
        try {
            return new Uptime("/proc/uptime");
        } catch (FileNotFoundException noProc) {
            return () -> UNKNOWN;
        }
    }

    /** {@link #UNKNOWN} if the file gives no figure, as when the FUSE server that stands in for it has ended. */
    @Override
    public long getAsLong() {
        try {
            file.seek(0);
            String figures = new String(line, 0, file.read(line), StandardCharsets.US_ASCII);
            return Math.round(Double.parseDouble(figures.substring(0, figures.indexOf(' '))) * 1e9);
        } catch (IOException | IndexOutOfBoundsException | NumberFormatException unreadable) {
            return UNKNOWN;
        }
    }
}
