package dev.tollgate.replica.store;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/** Writes a {@link HashRun} of any size in little memory, from hashes that come in order. */
final class HashRunWriter implements Closeable {
    private static final int BUFFER_BYTES = 1 << 16;

    private final Path path;
    private final HistoryOwner owner;
    private final long firstSeq;
    private final long lastSeq;
    private final long hashes;
    private final HashRun.Shape shape;
    private final FileChannel channel;
    private final DataOutputStream offsetsOut;
    private final DataOutputStream bucketsOut;
    private final Bits.Writer bits = new Bits.Writer();
    private final List<Entry> entries = new ArrayList<>();

    private long bucket;
    private long offset;
    private long syncedOffset;
    private long lastHash;

    private record Entry(long hash, long zone, long fate) {}

    HashRunWriter(Path folder, HistoryOwner owner, long firstSeq, long lastSeq, long count) throws IOException {
        this.owner = owner;
        this.firstSeq = firstSeq;
        this.lastSeq = lastSeq;
        hashes = Math.max(1, count);
        shape = HashRun.Shape.of(owner, firstSeq, lastSeq, hashes);
        path = folder.resolve("hashes-" + firstSeq + "-" + lastSeq);
        offset = (shape.buckets() + 1) * Long.BYTES;
        Files.deleteIfExists(path);
        offsetsOut = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(path), BUFFER_BYTES));
        channel = FileChannel.open(path, StandardOpenOption.WRITE).position(offset);
        bucketsOut = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES));
        offsetsOut.writeLong(offset);
    }

    void add(long hash, long zone, long fate) throws IOException {
        if (hash < lastHash || zone > shape.lastZone()) {
            throw new IllegalStateException("An entry that is out of place would never be found.");
        }
        lastHash = hash;
        endBucketsBefore(shape.bucketOf(hash));
        entries.add(new Entry(hash, zone, fate));
    }

    private void endBucketsBefore(long next) throws IOException {
        for (; bucket < next; bucket++) {
            bits.rice(entries.size(), HashRun.COUNT_BITS);
            long before = shape.firstHashOf(bucket);
            for (Entry entry : entries) {
                bits.rice(entry.hash - before, shape.gapBits());
                bits.exponential(shape.lastZone() - entry.zone, shape.zoneBits());
                bits.fixed(entry.fate, HashRun.FATE_BITS);
                before = entry.hash;
            }
            entries.clear();
            byte[] bytes = bits.take();
            bucketsOut.writeInt(Integer.reverseBytes(shape.checksum(bucket, bytes, 0, bytes.length)));
            bucketsOut.write(bytes);
            offset += Integer.BYTES + bytes.length;
            offsetsOut.writeLong(offset);
            if (offset - syncedOffset >= SegmentWriter.SYNC_EVERY_BYTES) {
                channel.force(false);
                syncedOffset = offset;
            }
        }
    }

    HashRun finish() throws IOException {
        endBucketsBefore(shape.buckets());
        close();
        return new HashRun(path, owner, new HistoryFile(firstSeq, lastSeq, 0, Checksum.of(path), hashes));
    }

    @Override
    public void close() throws IOException {
        try (offsetsOut) {
            bucketsOut.close();
        }
    }
}
