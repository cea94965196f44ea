package dev.tollgate.client;

import java.security.SecureRandom;

/** Makes an ID new, through {@link dev.tollgate.model.QueryId#tagged}. */
public final class Tags {
    private static final SecureRandom RANDOM = new SecureRandom();

    private Tags() {}

    /** A dot and 64 random bits. */
    public static String fresh() {
        return "." + Long.toUnsignedString(RANDOM.nextLong(), 36);
    }
}
