package dev.tollgate.replica.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Stands for an ID in the index: 127 bits of its SHA-256. Nobody can find two IDs with one key, so the index answers
 * without reading a query, which may be large. A stored format.
 *
 * @param high not negative. Keys are ordered by it, and then by {@code low}.
 */
record IdKey(long high, long low) {
    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(IdKey::sha256);

    static IdKey of(String id) {
        ByteBuffer digest = ByteBuffer.wrap(SHA_256.get().digest(id.getBytes(UTF_8)));
        return new IdKey(digest.getLong() >>> 1, digest.getLong());
    }

    static int compare(long high, long low, long otherHigh, long otherLow) {
        return high != otherHigh ? Long.compare(high, otherHigh) : Long.compare(low, otherLow);
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException fault) {
            throw new IllegalStateException("Every Java platform has SHA-256.", fault);
        }
    }
}
