package dev.tollgate.transport;

import dev.tollgate.formats.Binary;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** How a run of messages becomes the body of a frame, and back. Any thread may call it. */
public interface Codec<T> {
    /** Takes messages until there are no more, or they fill about {@code enoughBytes}. */
    byte[] encode(Supplier<@Nullable T> messages, int enoughBytes);

    List<T> decode(byte[] frame);

    /** The one that needs no code for the type. */
    static <T> Codec<T> smile(Class<T> type) {
        return new Codec<>() {
            @Override
            public byte[] encode(Supplier<@Nullable T> messages, int enoughBytes) {
                return Binary.encodeRun(messages, enoughBytes);
            }

            @Override
            public List<T> decode(byte[] frame) {
                return Binary.decodeRun(frame, type);
            }
        };
    }
}
