package dev.tollgate.replica.store;

import dev.tollgate.objects.ObjectInfo;
import dev.tollgate.objects.ObjectStore;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/** Reads objects in large pieces, and keeps the last few. A request costs far more than its bytes, and most reads go on nearby. */
final class ChunkCache {
    private static final int CHUNK_BYTES = 256 << 10;
    private static final int MOST_CHUNKS = 48;

    private record Chunk(ObjectInfo object, long number) {}

    private final ObjectStore store;
    /** The least recently used comes first. */
    private final Map<Chunk, byte[]> chunks = new LinkedHashMap<>(MOST_CHUNKS, 0.75f, true);

    ChunkCache(ObjectStore store) {
        this.store = store;
    }

    SegmentBytes of(ObjectInfo object) {
        return new SegmentBytes() {
            @Override
            public long size() {
                return object.length();
            }

            @Override
            public byte[] read(long from, int length) throws IOException {
                if (from + length > object.length()) {
                    throw new DamagedFileException(this, "it is cut short");
                }
                byte[] bytes = new byte[length];
                for (int done = 0; done < length; ) {
                    int within = (int) ((from + done) % CHUNK_BYTES);
                    int count = Math.min(length - done, CHUNK_BYTES - within);
                    System.arraycopy(get(new Chunk(object, (from + done) / CHUNK_BYTES)), within, bytes, done, count);
                    done += count;
                }
                return bytes;
            }

            @Override
            public String toString() {
                return object.key();
            }
        };
    }

    synchronized void clear() {
        chunks.clear();
    }

    private byte[] get(Chunk chunk) throws IOException {
        synchronized (this) {
            byte[] kept = chunks.get(chunk);
            if (kept != null) {
                return kept;
            }
        }
        long from = chunk.number * CHUNK_BYTES;
        byte[] bytes = store.read(chunk.object.key(), chunk.object.version(), from, (int)
                Math.min(CHUNK_BYTES, chunk.object.length() - from));
        synchronized (this) {
            chunks.put(chunk, bytes);
            if (chunks.size() > MOST_CHUNKS) {
                chunks.remove(chunks.keySet().iterator().next());
            }
        }
        return bytes;
    }
}
