package dev.tollgate.spark.executors;

import com.github.luben.zstd.Zstd;
import dev.tollgate.spark.plan.Scala;
import org.apache.spark.broadcast.Broadcast;

/** A Spark stage's serialized code, which each of its tasks carries. */
final class InlineCode extends Broadcast<byte[]> {
    private static final long serialVersionUID = 1;

    private final byte[] packed;
    private final int length;

    InlineCode(long id, byte[] code) {
        super(id, Scala.tag(byte[].class));
        packed = Zstd.compress(code);
        length = code.length;
    }

    int packedBytes() {
        return packed.length;
    }

    @Override
    public byte[] getValue() {
        return Zstd.decompress(packed, length);
    }

    @Override
    public void doUnpersist(boolean blocking) {}

    @Override
    public void doDestroy(boolean blocking) {}
}
