package dev.tollgate.spark.relay;

import java.io.EOFException;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.fs.FSInputStream;

/** A file, read by range requests. It reads ahead only while small reads follow one another, since every byte is billed. */
final class RelayInputStream extends FSInputStream {
    private static final int LEAST_WINDOW = 4 << 10;
    private static final int MOST_WINDOW = 4 << 20;

    /** A reader that asks for this much at once knows what it wants. */
    private static final int EXACT_READ = 128 << 10;

    private static final int LENGTHS_KEPT = 1000;

    /** By URL, which names the query. Parquet asks several times for each file, and each time would be a round trip. */
    private static final Map<String, Long> LENGTHS = new ConcurrentHashMap<>();

    private final RelayClient relay;
    private final long length;
    private byte[] window = new byte[0];
    private long windowStart = -1;
    private long position;

    RelayInputStream(RelayClient relay, long length) {
        this.relay = relay;
        this.length = length;
    }

    static long lengthOf(RelayClient file) throws IOException {
        Long length = LENGTHS.get(file.url());
        if (length == null) {
            length = file.length();
            if (LENGTHS.size() > LENGTHS_KEPT) {
                LENGTHS.clear();
            }
            LENGTHS.put(file.url(), length);
        }
        return length;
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
        if (!buffered && count >= EXACT_READ) {
            relay.read(position, into, offset, count);
        } else {
            if (!buffered) {
                fill(count);
            }
            count = (int) Math.min(count, windowStart + window.length - position);
            System.arraycopy(window, (int) (position - windowStart), into, offset, count);
        }
        position += count;
        return count;
    }

    /** The last window reaches back, since a footer is read from its end. */
    private void fill(int wanted) throws IOException {
        boolean sequential = position == windowStart + window.length;
        int size = Math.max(wanted, sequential ? Math.min(MOST_WINDOW, 2 * window.length) : LEAST_WINDOW);
        long start = sequential ? position : Math.max(0, Math.min(position, length - size));
        byte[] bytes = new byte[(int) Math.min(size, length - start)];
        relay.read(start, bytes, 0, bytes.length);
        window = bytes;
        windowStart = start;
    }

    @Override
    public void seek(long to) throws IOException {
        if (to < 0 || to > length) {
            throw new EOFException("Cannot seek to " + to + " in " + relay.url());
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
