package dev.tollgate.replica.store;

import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import dev.tollgate.formats.Binary;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Reads one segment of the history. A sealed one says whose it is, and needs no other file. A stored format.
 *
 * <pre>
 * segment = frame(header) frame(block)... frame(footer) offset-of-the-footer
 * frame   = length checksum bytes
 * footer  = (seq offset)...
 * </pre>
 *
 * The footer marks a block every 16 KiB or so, and lastly the end of the blocks. Any thread may use a reader.
 *
 * @param marks as in the footer
 */
@SuppressWarnings("ArrayRecordComponent")
record SegmentReader(SegmentBytes file, HistoryOwner owner, long[] marks) {
    static final int LAYOUT = 1;
    static final int FRAME_BYTES = 2 * Integer.BYTES;
    static final long HEADER_SALT = 0;

    private static final int MOST_HEADER_BYTES = 1024;

    /** It is Smile. */
    record Header(int layout, HistoryOwner owner, long firstSeq) {}

    static SegmentReader sealed(SegmentBytes file) throws IOException {
        long size = file.size();
        Header header = header(file, size);
        long end = size - Long.BYTES;
        long footerAt = read(file, end, size).getLong();
        byte[] footer = unframe(file, read(file, footerAt, end), header.owner.salt());
        long[] marks = new long[footer.length / Long.BYTES];
        ByteBuffer.wrap(footer).asLongBuffer().get(marks);
        return new SegmentReader(file, header.owner, marks);
    }

    /** Throws unless it is the one that the list names. */
    static SegmentReader sealed(SegmentBytes file, HistoryOwner owner, HistoryFile listed) throws IOException {
        SegmentReader found = sealed(file);
        if (!found.owner.equals(owner)
                || found.firstSeq() != listed.firstSeq()
                || found.lastSeq() != listed.lastSeq()) {
            throw new DamagedFileException(
                    file,
                    "it holds events " + found.firstSeq() + " to " + found.lastSeq() + " of " + found.owner
                            + ", and this is " + owner);
        }
        return found;
    }

    private static Header header(SegmentBytes file, long size) throws IOException {
        ByteBuffer start = read(file, 0, Math.min(size, MOST_HEADER_BYTES));
        Header header = Binary.decode(unframe(file, start, HEADER_SALT), Header.class);
        if (header.layout != LAYOUT) {
            throw new IOException(file + " has the layout " + header.layout + ", of a later release.");
        }
        return header;
    }

    long firstSeq() {
        return marks[0];
    }

    long lastSeq() {
        return marks[marks.length - 2] - 1;
    }

    /** The block of that event, and those after it up to the next mark. */
    List<EventBlock> blocksFrom(long seq) throws IOException {
        int mark = markOf(marks, marks.length, seq);
        ByteBuffer frames = read(file, marks[mark + 1], marks[mark + 3]);
        long salt = owner.salt();
        List<EventBlock> blocks = new ArrayList<>();
        for (long next = marks[mark]; next < marks[mark + 2]; ) {
            EventBlock block = new EventBlock(unframe(file, frames, salt));
            if (block.firstSeq() != next) {
                throw new DamagedFileException(file, "event " + next + " is not in its place");
            }
            next = block.lastSeq() + 1;
            if (next > seq) {
                blocks.add(block);
            }
        }
        return blocks;
    }

    /** The place of the last mark at or before that event, among the first {@code length} numbers. */
    static int markOf(long[] marks, int length, long seq) {
        int low = 0;
        int high = length / 2 - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (marks[2 * middle] <= seq) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return 2 * low;
    }

    private static ByteBuffer read(SegmentBytes file, long from, long to) throws IOException {
        if (from < 0 || to < from || to - from > Integer.MAX_VALUE) {
            throw new DamagedFileException(file, "it does not end as a segment does");
        }
        return ByteBuffer.wrap(file.read(from, (int) (to - from)));
    }

    static byte[] frame(byte[] bytes, long salt) {
        return ByteBuffer.allocate(FRAME_BYTES + bytes.length)
                .putInt(bytes.length)
                .putInt(checksum(bytes, salt))
                .put(bytes)
                .array();
    }

    private static byte[] unframe(Object file, ByteBuffer frames, long salt) throws IOException {
        return unframe(file, new DataInputStream(new ByteBufferBackedInputStream(frames)), frames.remaining(), salt);
    }

    static byte[] unframe(Object file, DataInputStream in, long leftBytes, long salt) throws IOException {
        int length = leftBytes < FRAME_BYTES ? 0 : in.readInt();
        if (length <= 0 || length > leftBytes - FRAME_BYTES) {
            throw new DamagedFileException(file, "a block has a wrong length");
        }
        int checksum = in.readInt();
        byte[] bytes = new byte[length];
        in.readFully(bytes);
        if (checksum != checksum(bytes, salt)) {
            throw new DamagedFileException(file, "a block fails its checksum");
        }
        return bytes;
    }

    private static int checksum(byte[] bytes, long salt) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue() ^ Long.hashCode(salt);
    }
}
