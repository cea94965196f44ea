package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.ratis.thirdparty.io.netty.util.internal.PlatformDependent;

/**
 * The Bloom filter at the start of an {@link IdRun}, mapped into memory. Nearly every look-up is for a new ID, and this
 * answers it from one cache line: seven words with one bit each for a key, and a word that checks them. A stored format.
 */
final class IdFilter implements AutoCloseable {
    static final int WORDS = 7;
    static final int LINE_BYTES = (WORDS + 1) * Long.BYTES;

    /** Under one new ID in a thousand then passes. */
    private static final int KEYS_PER_LINE = 24;

    private static final int LINES_PER_PAGE = IdRun.PAGE_BYTES / LINE_BYTES;

    /** One mapping holds under 2 GiB. */
    private static final int MAPPING_BITS = 24;

    private static final int LINES_PER_MAPPING = 1 << MAPPING_BITS;

    private final long lines;
    private final long salt;
    private final ByteBuffer[] mappings;

    IdFilter(Path file, long lines, long salt) throws IOException {
        this.lines = lines;
        this.salt = salt;
        mappings = new ByteBuffer[(int) ((lines - 1) / LINES_PER_MAPPING + 1)];
        try (FileChannel channel = FileChannel.open(file)) {
            for (int at = 0; at < mappings.length; at++) {
                long first = (long) at * LINES_PER_MAPPING;
                long bytes = Math.min(LINES_PER_MAPPING, lines - first) * LINE_BYTES;
                mappings[at] = channel.map(FileChannel.MapMode.READ_ONLY, first * LINE_BYTES, bytes);
            }
        }
    }

    /** They fill whole pages. */
    static long linesFor(long keys) {
        return (keys / KEYS_PER_LINE / LINES_PER_PAGE + 1) * LINES_PER_PAGE;
    }

    /** Keys in order have their lines in order, so a filter is written as its keys go by. */
    static long lineOf(long high, long lines) {
        return Math.multiplyHigh(high, 2 * lines);
    }

    static long bitOf(long low, int word) {
        return 1L << (low >>> (6 * word));
    }

    /** A line's check begins as this of its salt and its number, and then takes in each word. */
    static long check(long sum, long word) {
        long mixed = (sum ^ word) * 0x9E3779B97F4A7C15L + 1;
        return mixed ^ (mixed >>> Integer.SIZE);
    }

    /** A damaged line says yes, which costs only a search. */
    boolean mayHave(IdKey key) {
        long line = lineOf(key.high(), lines);
        long missing = 0;
        for (int word = 0; word < WORDS; word++) {
            missing |= bitOf(key.low(), word) & ~word(line, word);
        }
        return missing == 0 || !isSound(line);
    }

    long touch(IdKey key) {
        return word(lineOf(key.high(), lines), 0);
    }

    boolean isSound(long line) {
        long sum = check(salt, line);
        for (int word = 0; word < WORDS; word++) {
            sum = check(sum, word(line, word));
        }
        return sum == word(line, WORDS);
    }

    private long word(long line, int word) {
        int start = (int) (line & (LINES_PER_MAPPING - 1)) * LINE_BYTES;
        return mappings[(int) (line >>> MAPPING_BITS)].getLong(start + word * Long.BYTES);
    }

    /** A deleted file keeps its disk space while it is mapped, and the collector may not come for days. */
    @Override
    public void close() {
        Arrays.stream(mappings).forEach(PlatformDependent::freeDirectBuffer);
    }
}
