package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Of a whole file. RocksDB's own check of a table leaves out its filters. */
public record Checksum(long bytes, long crc32c) {
    public static Checksum of(Path file) throws IOException {
        return of(file, Long.MAX_VALUE);
    }

    /** Of no more than its first bytes. */
    static Checksum of(Path file, long mostBytes) throws IOException {
        CRC32C crc = new CRC32C();
        ByteBuffer buffer = ByteBuffer.allocate(1 << 18);
        try (FileChannel channel = FileChannel.open(file)) {
            while (channel.read(buffer.clear().limit((int) Math.min(buffer.capacity(), mostBytes - channel.position())))
                    > 0) {
                crc.update(buffer.flip());
            }
            return new Checksum(channel.position(), crc.getValue());
        }
    }
}
