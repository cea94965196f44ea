package dev.tollgate.relay.hop;

import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * What a sender says of a read that it refuses for its size.
 *
 * @param stop the sender's place on the route. Those before it have begun to send.
 * @param bytes the read's size
 * @param carriedBytes null unless only payment is lacking. Then what its link has carried on this route, or is about to.
 */
public record Unsent(int stop, long bytes, @Nullable Long carriedBytes) implements Serializable {
    static final String HEADER = "Tollgate-Unsent";

    /** Of a request that has reached no sender. */
    static final Unsent NOTHING = new Unsent(0, 0, null);

    /** Null for any other fault. */
    public static @Nullable Unsent in(Throwable fault) {
        return fault instanceof ReadRefusal refusal ? refusal.unsent : null;
    }

    /** Null for any other answer. */
    public static @Nullable Unsent in(Content answer) {
        String header = answer.headers().get(HEADER);
        if (header == null) {
            return null;
        }
        String[] words = header.split(" ", -1);
        return new Unsent(
                Integer.parseInt(words[0]), Long.parseLong(words[1]), words.length > 2 ? Long.valueOf(words[2]) : null);
    }

    String header() {
        return stop + " " + bytes + (carriedBytes == null ? "" : " " + carriedBytes);
    }
}
