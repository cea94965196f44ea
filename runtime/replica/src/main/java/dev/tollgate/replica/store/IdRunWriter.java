package dev.tollgate.replica.store;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.UUID;

/** Writes an {@link IdRun} of any size in little memory, from keys that come in order. */
final class IdRunWriter implements Closeable {
    private static final int BUFFER_BYTES = 1 << 16;

    private final Path path;
    private final HistoryOwner owner;
    private final long firstSeq;
    private final long lastSeq;
    private final long lines;
    private final long salt;
    private final FileChannel channel;
    private final DataOutputStream filterOut;
    private final OutputStream pagesOut;
    private final long[] line = new long[IdFilter.WORDS];
    private final byte[] pageBytes = new byte[IdRun.PAGE_BYTES];
    private final ByteBuffer page = ByteBuffer.wrap(pageBytes);
    private long writtenLines;
    private long writtenPages;
    private long lastHigh = -1;
    private long lastLow;

    IdRunWriter(Path folder, HistoryOwner owner, long firstSeq, long lastSeq, long mostKeys) throws IOException {
        this.owner = owner;
        this.firstSeq = firstSeq;
        this.lastSeq = lastSeq;
        // A split makes a run for the same events as one that is in use.
        path = folder.resolve("ids-" + firstSeq + "-" + lastSeq + "-" + UUID.randomUUID());
        lines = IdFilter.linesFor(mostKeys);
        salt = IdRun.salt(owner, firstSeq, lastSeq, lines);

        filterOut = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(path), BUFFER_BYTES));
        channel = FileChannel.open(path, StandardOpenOption.WRITE).position(lines * IdFilter.LINE_BYTES);
        pagesOut = new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES);
    }

    /** What is said of one key twice is combined. */
    void add(long high, long low, long state) throws IOException {
        int order = IdKey.compare(high, low, lastHigh, lastLow);
        if (order < 0) {
            throw new IllegalStateException("A key that is out of order would never be found.");
        }
        if (order == 0) {
            int at = page.position() - Long.BYTES;
            page.putLong(at, IdState.combine(page.getLong(at), state));
            return;
        }
        if (page.position() == IdRun.STAMP_AT) {
            endPage();
        }
        page.putLong(high).putLong(low).putLong(state);
        lastHigh = high;
        lastLow = low;
        endLinesBefore(IdFilter.lineOf(high, lines));
        for (int word = 0; word < line.length; word++) {
            line[word] |= IdFilter.bitOf(low, word);
        }
    }

    private void endLinesBefore(long next) throws IOException {
        for (; writtenLines < next; writtenLines++) {
            long sum = IdFilter.check(salt, writtenLines);
            for (long bits : line) {
                filterOut.writeLong(bits);
                sum = IdFilter.check(sum, bits);
            }
            filterOut.writeLong(sum);
            Arrays.fill(line, 0);
        }
    }

    private void endPage() throws IOException {
        page.putLong(IdRun.STAMP_AT, salt + writtenPages).putInt(IdRun.COUNT_AT, page.position() / IdRun.ENTRY_BYTES);
        page.putInt(IdRun.CHECKSUM_AT, IdRun.checksum(pageBytes));
        pagesOut.write(pageBytes);
        page.clear();
        if (++writtenPages % (SegmentWriter.SYNC_EVERY_BYTES / IdRun.PAGE_BYTES) == 0) {
            channel.force(false);
        }
    }

    IdRun finish() throws IOException {
        endPage();
        endLinesBefore(lines);
        close();
        return new IdRun(path, owner, new HistoryFile(firstSeq, lastSeq, lines, Checksum.of(path)));
    }

    @Override
    public void close() throws IOException {
        try (filterOut) {
            pagesOut.close();
        }
    }
}
