package dev.tollgate.replica.store;

import dev.tollgate.formats.Binary;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/** Appends to a new segment, whose layout {@link SegmentReader} gives. One thread writes, and any may read. */
final class SegmentWriter implements Closeable {
    /** A sync of very many bytes at once would hold up the syncs of the log. */
    static final long SYNC_EVERY_BYTES = 8 << 20;

    private final Path file;
    private final HistoryOwner owner;
    private final long salt;
    private final long firstSeq;
    private final FileOutputStream out;

    /** Of the bytes as they were in memory, so that damage on the disk is never signed. */
    private final CRC32C crc = new CRC32C();

    private long[] marks = new long[16];
    private int marked;
    private long nextSeq;
    private long size;
    private long syncedSize;

    SegmentWriter(Path folder, HistoryOwner owner, long firstSeq) throws IOException {
        this.owner = owner;
        this.firstSeq = firstSeq;
        salt = owner.salt();
        nextSeq = firstSeq;
        file = Files.createFile(folder.resolve("segment-" + firstSeq));
        out = new FileOutputStream(file.toFile());
        byte[] header = Binary.encode(new SegmentReader.Header(SegmentReader.LAYOUT, owner, firstSeq));
        size = write(SegmentReader.frame(header, SegmentReader.HEADER_SALT));
    }

    /** Goes on from a checkpoint's part of a segment. It is copied, since checkpoints and backups link to that file. */
    void copy(Path source, HistoryFile listed) throws IOException {
        try (DataInputStream in = new DataInputStream(new BufferedInputStream(Files.newInputStream(source), 1 << 16))) {
            long mostBytes = listed.checksum().bytes();
            SegmentReader.unframe(source, in, mostBytes, SegmentReader.HEADER_SALT);
            while (nextSeq <= listed.lastSeq()) {
                append(new EventBlock(SegmentReader.unframe(source, in, mostBytes, salt)));
            }
        } catch (EOFException cut) {
            throw new DamagedFileException(source, "it is cut short");
        }
    }

    Path file() {
        return file;
    }

    long firstSeq() {
        return firstSeq;
    }

    synchronized long lastSeq() {
        return nextSeq - 1;
    }

    synchronized long sizeBytes() {
        return size;
    }

    void append(EventBlock block) throws IOException {
        if (block.firstSeq() != nextSeq) {
            throw new IOException("The history lacks event " + nextSeq + ", and was given " + block.firstSeq() + ".");
        }
        int written = write(SegmentReader.frame(block.bytes(), salt));
        synchronized (this) {
            if (marked == 0 || size + written - marks[marked - 1] > EncodedBatch.PAGE_BYTES) {
                marks = marked < marks.length ? marks : Arrays.copyOf(marks, 2 * marked);
                marks[marked++] = nextSeq;
                marks[marked++] = size;
            }
            size += written;
            nextSeq = block.lastSeq() + 1;
        }
        if (size - syncedSize >= SYNC_EVERY_BYTES) {
            out.getFD().sync();
            syncedSize = size;
        }
    }

    private int write(byte[] bytes) throws IOException {
        out.write(bytes);
        crc.update(bytes);
        return bytes.length;
    }

    /** A reader of the blocks around that event, which must have been appended. */
    synchronized SegmentReader readerAt(long seq) {
        int mark = SegmentReader.markOf(marks, marked, seq);
        return new SegmentReader(
                new SegmentBytes.OnDisk(file),
                owner,
                mark + 2 < marked ? Arrays.copyOfRange(marks, mark, mark + 4) : marksFrom(mark));
    }

    private long[] marksFrom(int mark) {
        return LongStream.concat(Arrays.stream(marks, mark, marked), LongStream.of(nextSeq, size))
                .toArray();
    }

    /** What has been appended so far. */
    HistoryFile written() {
        return new HistoryFile(firstSeq, nextSeq - 1, 0, new Checksum(size, crc.getValue()));
    }

    HistoryFile seal() throws IOException {
        long[] all = marksFrom(0);
        ByteBuffer footer = ByteBuffer.allocate(all.length * Long.BYTES);
        footer.asLongBuffer().put(all);
        long sealedSize = size + write(SegmentReader.frame(footer.array(), salt));
        sealedSize += write(ByteBuffer.allocate(Long.BYTES).putLong(size).array());
        close();
        return new HistoryFile(firstSeq, nextSeq - 1, 0, new Checksum(sealedSize, crc.getValue()));
    }

    @Override
    public void close() throws IOException {
        out.close();
    }
}
