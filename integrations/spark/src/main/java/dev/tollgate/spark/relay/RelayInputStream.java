package dev.tollgate.spark.relay;

import java.io.EOFException;
import java.io.IOException;
import org.apache.hadoop.fs.FSInputStream;
import org.jspecify.annotations.Nullable;

/** A file, read by range requests. It reads ahead only while small reads follow one another, since every byte is billed. */
final class RelayInputStream extends FSInputStream {
    private static final int LEAST_WINDOW = 4 << 10;
    private static final int MOST_WINDOW = 4 << 20;

    /** A reader that asks for this much at once knows what it wants. */
    private static final int EXACT_READ = 128 << 10;

    /** It reads ahead by this part of what has been read in a row. A relay allows a quarter more than was declared. */
    private static final int AHEAD_DIVISOR = 8;

    private final RemoteFile file;
    private final @Nullable Checksums checksums;
    private final long length;

    /** Requests begin and end at multiples of this. */
    private final int chunk;

    private byte[] window = new byte[0];
    private long windowStart = -1;
    private long position;

    /** Where the small reads that follow one another began. */
    private long runStart;

    RelayInputStream(RemoteFile file, @Nullable Checksums checksums) {
        this.file = file;
        this.checksums = checksums;
        length = file.length();
        chunk = checksums == null ? 1 : checksums.chunkBytes;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] into, int offset, int wanted) throws IOException {
        if (wanted == 0 || position >= length) {
            return wanted == 0 ? 0 : -1;
        }
        int count = (int) Math.min(wanted, length - position);
        boolean buffered = position >= windowStart && position < windowStart + window.length;
        if (!buffered) {
            fill(count);
        }
        count = (int) Math.min(count, windowStart + window.length - position);
        System.arraycopy(window, (int) (position - windowStart), into, offset, count);
        position += count;
        return count;
    }

    /** The last window reaches back, since a footer is read from its end. */
    private void fill(int wanted) throws IOException {
        boolean sequential = position == windowStart + window.length;
        if (!sequential || wanted >= EXACT_READ) {
            runStart = position + wanted;
        }
        int ahead = (int) Math.max(LEAST_WINDOW, Math.min(MOST_WINDOW, (position - runStart) / AHEAD_DIVISOR));
        int size = Math.max(wanted, ahead);
        long first = sequential ? position : Math.max(0, Math.min(position, length - size));
        long start = first - first % chunk;
        long end = Math.min(length, (first + size + chunk - 1) / chunk * chunk);
        byte[] bytes = new byte[Math.toIntExact(end - start)];
        fetch(start, bytes);
        window = bytes;
        windowStart = start;
    }

    private void fetch(long from, byte[] into) throws IOException {
        try {
            file.read(from, into, 0, into.length);
            if (checksums != null) {
                checksums.verify(from, into);
            }
        } catch (IOException fault) {
            throw RelayFault.failTask(fault);
        }
    }

    @Override
    public void seek(long to) throws IOException {
        if (to < 0 || to > length) {
            throw new EOFException(
                    "Cannot seek to " + to + " in " + file.relay().url());
        }
        position = to;
    }

    @Override
    public long getPos() {
        return position;
    }

    @Override
    public boolean seekToNewSource(long to) {
        return false;
    }
}
