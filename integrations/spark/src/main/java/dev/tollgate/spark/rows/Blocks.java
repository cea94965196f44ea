package dev.tollgate.spark.rows;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Compressed blocks with an end mark. Zstandard's own stream would give out bytes before it had reached their checksum, so
 * each block is a frame of its own.
 */
final class Blocks {
    private static final int END = -1;

    /** A core compresses faster than a WAN link carries, even at this level. */
    private static final int LEVEL = 3;

    private Blocks() {}

    static void write(byte[] block, DataOutputStream out) throws IOException {
        try (ZstdCompressCtx zstd = new ZstdCompressCtx()) {
            byte[] frame = zstd.setLevel(LEVEL).setChecksum(true).compress(block);
            out.writeInt(block.length);
            out.writeInt(frame.length);
            out.write(frame);
        }
    }

    static void end(DataOutputStream out) throws IOException {
        out.writeInt(END);
    }

    /** Null at the end mark. */
    static @Nullable ByteBuffer read(DataInputStream in) throws IOException {
        int length = in.readInt();
        if (length == END) {
            return null;
        }
        try {
            byte[] block = Zstd.decompress(in.readNBytes(in.readInt()), length);
            if (block.length != length) {
                throw new IOException(
                        "A block of rows has " + block.length + " bytes, and should have " + length + ".");
            }
            return ByteBuffer.wrap(block);
        } catch (ZstdException | IllegalArgumentException fault) {
            throw new IOException("A block of rows is damaged.", fault);
        }
    }
}
