package dev.tollgate.relay;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** A checksum of each block of a file, for one whose times do not tell when it changes. */
final class BlockSums {
    private static final int BLOCK_BYTES = 64 << 10;

    private final long size;
    private final int[] sums;
    private volatile boolean outdated;

    BlockSums(Path path, long size) throws IOException {
        this.size = size;
        sums = new int[Math.toIntExact((size + BLOCK_BYTES - 1) / BLOCK_BYTES)];
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS)) {
            for (int i = 0; i < sums.length; i++) {
                sums[i] = read(file, i, block);
            }
        }
    }

    /** The same for copies with the same bytes. */
    String digest() {
        return Integer.toHexString(Arrays.hashCode(sums));
    }

    /** Whether a read has found other bytes. */
    boolean isOutdated() {
        return outdated;
    }

    /** Reads as {@link FileChannel#read(ByteBuffer, long)} does, up to the end of a block. It gives -1 if that has changed. */
    int readChecked(FileChannel file, ByteBuffer into, long position) throws IOException {
        int index = (int) (position / BLOCK_BYTES);
        int offset = (int) (position % BLOCK_BYTES);
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
        if (read(file, index, block) != sums[index] || block.position() <= offset) {
            outdated = true;
            return -1;
        }
        int length = Math.min(into.remaining(), block.position() - offset);
        into.put(block.slice(offset, length));
        return length;
    }

    /** Returns the block's checksum. */
    private int read(FileChannel file, int index, ByteBuffer block) throws IOException {
        long start = (long) index * BLOCK_BYTES;
        block.clear().limit((int) Math.min(BLOCK_BYTES, size - start));
        int got = 0;
        while (got >= 0 && block.hasRemaining()) {
            got = file.read(block, start + block.position());
        }
        CRC32C sum = new CRC32C();
        sum.update(block.slice(0, block.position()));
        return (int) sum.getValue();
    }
}
