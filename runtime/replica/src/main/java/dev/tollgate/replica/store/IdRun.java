package dev.tollgate.replica.store;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/**
 * The index of the IDs in one stretch of events: an {@link IdFilter}, and then pages of keys in order. Opening it reads
 * nothing. Any thread may use it until it is closed. A stored format.
 *
 * <pre>
 * page = (high low state)... stamp count checksum
 * </pre>
 */
final class IdRun implements Closeable {
    static final int PAGE_BYTES = 4096;
    static final int ENTRY_BYTES = 3 * Long.BYTES;
    static final int PAGE_ENTRIES = 170;
    static final int STAMP_AT = PAGE_ENTRIES * ENTRY_BYTES;
    static final int COUNT_AT = STAMP_AT + Long.BYTES;
    static final int CHECKSUM_AT = COUNT_AT + Integer.BYTES;

    /** Keys are spread evenly, so a few guesses find any page. Halving then bounds the search, should they not be. */
    private static final int MOST_GUESSES = 6;

    private final Path path;
    private final HistoryFile listed;
    private final long salt;
    private final long pages;
    private final RandomAccessFile file;
    private final IdFilter filter;

    IdRun(Path path, HistoryOwner owner, HistoryFile listed) throws IOException {
        this.path = path;
        this.listed = listed;
        salt = salt(owner, listed.firstSeq(), listed.lastSeq(), listed.filterLines());
        pages = (listed.checksum().bytes() - listed.filterLines() * IdFilter.LINE_BYTES) / PAGE_BYTES;
        filter = new IdFilter(path, listed.filterLines(), salt);
        // Not a channel, which an interrupt of one reader would close for all.
        file = new RandomAccessFile(path.toFile(), "r");
    }

    static long salt(HistoryOwner owner, long firstSeq, long lastSeq, long filterLines) {
        return LongStream.of(firstSeq, lastSeq, filterLines).reduce(owner.salt(), IdFilter::check);
    }

    static int checksum(byte[] page) {
        CRC32C crc = new CRC32C();
        crc.update(page, 0, CHECKSUM_AT);
        return (int) crc.getValue();
    }

    Path path() {
        return path;
    }

    HistoryFile listed() {
        return listed;
    }

    /** At least as many as it holds. */
    long mostKeys() {
        return pages * PAGE_ENTRIES;
    }

    /** Throws if it is another run, or another cell's. Damage in one place passes, since that can be repaired in use. */
    void requireOwn() throws IOException {
        if (!filter.isSound(0)) {
            read(0, new byte[PAGE_BYTES]);
        }
    }

    /** It reads only the filter. */
    boolean mayHave(IdKey key) throws IOException {
        return filter.mayHave(key);
    }

    /** Brings what {@link #mayHave} reads into the processor's cache. The result means nothing. */
    long touch(IdKey key) {
        return filter.touch(key);
    }

    /** Returns an {@link IdState}. It reads pages, which in an old cell are on the disk. */
    long search(IdKey key) throws IOException {
        byte[] bytes = new byte[PAGE_BYTES];
        long first = 0;
        long last = pages - 1;
        double lowest = 0;
        double highest = 0x1p63;
        for (int guess = 0; first <= last; guess++) {
            double share = guess < MOST_GUESSES ? (key.high() - lowest) / (highest - lowest + 1) : 0.5;
            long number = Math.min(last, first + (long) (share * (last - first + 1)));
            ByteBuffer page = read(number, bytes);
            int lastEntry = (page.getInt(COUNT_AT) - 1) * ENTRY_BYTES;
            if (lastEntry < 0 || compare(key, page, 0) < 0) {
                last = number - 1;
                highest = (double) page.getLong(0);
            } else if (compare(key, page, lastEntry) > 0) {
                first = number + 1;
                lowest = (double) page.getLong(lastEntry);
            } else {
                int at = 0;
                while (compare(key, page, at) > 0) {
                    at += ENTRY_BYTES;
                }
                return compare(key, page, at) == 0 ? page.getLong(at + 2 * Long.BYTES) : IdState.UNKNOWN;
            }
        }
        return IdState.UNKNOWN;
    }

    private static int compare(IdKey key, ByteBuffer page, int at) {
        return IdKey.compare(key.high(), key.low(), page.getLong(at), page.getLong(at + Long.BYTES));
    }

    private ByteBuffer read(long number, byte[] into) throws IOException {
        try {
            synchronized (file) {
                file.seek(listed.filterLines() * IdFilter.LINE_BYTES + number * PAGE_BYTES);
                file.readFully(into);
            }
        } catch (EOFException cut) {
            throw new DamagedFileException(path, "it is cut short");
        }
        ByteBuffer page = ByteBuffer.wrap(into);
        if (page.getInt(CHECKSUM_AT) != checksum(into)) {
            throw new DamagedFileException(path, "page " + number + " fails its checksum");
        }
        if (page.getLong(STAMP_AT) != salt + number) {
            throw new DamagedFileException(path, "page " + number + " is of another place, file or cell");
        }
        return page;
    }

    /** Goes through the entries in order. It begins before the first. */
    final class Cursor {
        long high;
        long low;
        long state;

        private final byte[] bytes = new byte[PAGE_BYTES];
        private ByteBuffer page = ByteBuffer.allocate(0);
        private long nextPage;

        /** False at the end. */
        boolean advance() throws IOException {
            while (!page.hasRemaining()) {
                if (nextPage == pages) {
                    return false;
                }
                page = read(nextPage++, bytes);
                page.limit(page.getInt(COUNT_AT) * ENTRY_BYTES);
            }
            high = page.getLong();
            low = page.getLong();
            state = page.getLong();
            return true;
        }
    }

    /** Nobody may be using it: a read of its filter would crash the process. */
    @Override
    public void close() throws IOException {
        filter.close();
        file.close();
    }
}
