package dev.tollgate.replica.store;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.ratis.thirdparty.io.netty.util.internal.PlatformDependent;
import org.jspecify.annotations.Nullable;

/**
 * The index of the archived IDs that were settled in one stretch of events, at about 7.5 bytes each. It has 60 bits of each
 * ID's hash, so one new ID in a million passes for an archived one only once a cell has made 10^12 decisions. Opening it reads
 * nothing. Any thread may use it until it is closed. A stored format.
 *
 * <pre>
 * run    = offset... bucket...
 * bucket = checksum count (gap zone fate)...
 * </pre>
 *
 * A hash's first bits name its bucket, and {@code gap} is how far it lies above the hash before. {@code zone} says which 256
 * events hold the decision, counted back from the run's end. A larger run has longer zones' numbers and shorter gaps, so an
 * entry's size does not grow with the history.
 */
final class HashRun implements Closeable {
    static final int HASH_BITS = 60;
    static final int ZONE_BITS = 8;
    static final int FATE_BITS = 2;
    /** A bucket has 32 to 64 entries on average. */
    static final int COUNT_BITS = 6;

    private static final int MOST_BUCKET_BYTES = 64 << 20;
    /** One mapping holds under 2 GiB. */
    private static final int MAPPING_BYTES = 1 << 30;

    /** The widths of a run's fields, which follow from how it is listed. */
    record Shape(int bucketBits, int gapBits, int zoneBits, long lastZone, long salt) {
        static Shape of(HistoryOwner owner, long firstSeq, long lastSeq, long hashes) {
            int countBits = Long.SIZE - Long.numberOfLeadingZeros(hashes - 1);
            long zones = (lastSeq - firstSeq) >> ZONE_BITS;
            return new Shape(
                    Math.max(0, countBits - COUNT_BITS),
                    HASH_BITS - countBits,
                    Long.SIZE - 1 - Long.numberOfLeadingZeros(zones | 1),
                    lastSeq >> ZONE_BITS,
                    IdRun.salt(owner, firstSeq, lastSeq, hashes));
        }

        long buckets() {
            return 1L << bucketBits;
        }

        long bucketOf(long hash) {
            return hash >>> (HASH_BITS - bucketBits);
        }

        long firstHashOf(long bucket) {
            return bucket << (HASH_BITS - bucketBits);
        }

        int checksum(long bucket, byte[] bytes, int from, int to) {
            CRC32C crc = new CRC32C();
            crc.update(bytes, from, to - from);
            return (int) crc.getValue() ^ Long.hashCode(IdFilter.check(salt, bucket));
        }
    }

    private final Path path;
    private final HistoryFile listed;
    private final Shape shape;
    private final List<ByteBuffer> mappings = new ArrayList<>();

    HashRun(Path path, HistoryOwner owner, HistoryFile listed) throws IOException {
        this.path = path;
        this.listed = listed;
        shape = Shape.of(owner, listed.firstSeq(), listed.lastSeq(), listed.hashes());
        long bytes = listed.checksum().bytes();
        try (FileChannel channel = FileChannel.open(path)) {
            for (long at = 0; at < bytes; at += MAPPING_BYTES) {
                mappings.add(channel.map(FileChannel.MapMode.READ_ONLY, at, Math.min(MAPPING_BYTES, bytes - at)));
            }
        }
    }

    /** From {@link IdKey#high}. */
    static long hashOf(long high) {
        return high >>> (Long.SIZE - 1 - HASH_BITS);
    }

    Path path() {
        return path;
    }

    HistoryFile listed() {
        return listed;
    }

    /** Throws if it is another run, or another cell's. */
    void requireOwn() throws IOException {
        new Cursor(0, 1).advance();
    }

    void addMatches(long hash, List<ArchivedId> found) throws IOException {
        Cursor cursor = new Cursor(shape.bucketOf(hash), shape.bucketOf(hash) + 1);
        while (cursor.advance() && cursor.hash <= hash) {
            if (cursor.hash == hash) {
                long first = cursor.zone << ZONE_BITS;
                long last = Math.min(listed.lastSeq(), first + (1 << ZONE_BITS) - 1);
                found.add(new ArchivedId(Math.max(1, first), last, IdState.ending(IdState.ofFate(cursor.fate))));
            }
        }
    }

    Cursor all() {
        return new Cursor(0, shape.buckets());
    }

    /** Goes through some buckets' entries in order. It begins before the first. */
    final class Cursor {
        long hash;
        long zone;
        long fate;
        private final long endBucket;
        private long nextBucket;
        private Bits.@Nullable Reader bits;
        private long left;

        private Cursor(long firstBucket, long endBucket) {
            nextBucket = firstBucket;
            this.endBucket = endBucket;
        }

        /** False at the end. */
        boolean advance() throws IOException {
            while (left == 0) {
                if (nextBucket == endBucket) {
                    return false;
                }
                hash = shape.firstHashOf(nextBucket);
                bits = read(nextBucket++);
                left = bits.rice(COUNT_BITS);
            }
            left--;
            Bits.Reader in = requireNonNull(bits);
            hash += in.rice(shape.gapBits);
            zone = shape.lastZone - in.exponential(shape.zoneBits);
            fate = in.fixed(FATE_BITS);
            return true;
        }
    }

    private Bits.Reader read(long bucket) throws IOException {
        long from = offsetOf(bucket);
        long to = offsetOf(bucket + 1);
        if (from < 0
                || to < from
                || to > listed.checksum().bytes()
                || to - from <= Integer.BYTES
                || to - from > MOST_BUCKET_BYTES) {
            throw new DamagedFileException(path, "bucket " + bucket + " has a wrong length");
        }
        int length = (int) (to - from);
        byte[] bytes = new byte[length + Long.BYTES];
        for (int done = 0; done < length; ) {
            int within = (int) ((from + done) % MAPPING_BYTES);
            int count = Math.min(length - done, MAPPING_BYTES - within);
            mappings.get((int) ((from + done) / MAPPING_BYTES)).get(within, bytes, done, count);
            done += count;
        }
        Bits.Reader bits = new Bits.Reader(bytes);
        if ((int) bits.fixed(Integer.SIZE) != shape.checksum(bucket, bytes, Integer.BYTES, length)) {
            throw new DamagedFileException(path, "bucket " + bucket + " fails its checksum, or is another file's");
        }
        return bits;
    }

    private long offsetOf(long bucket) {
        long at = bucket * Long.BYTES;
        return mappings.get((int) (at / MAPPING_BYTES)).getLong((int) (at % MAPPING_BYTES));
    }

    /** Nobody may be using it: a read would crash the process. */
    @Override
    public void close() {
        mappings.forEach(PlatformDependent::freeDirectBuffer);
        mappings.clear();
    }
}
