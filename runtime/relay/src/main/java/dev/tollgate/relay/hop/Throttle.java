package dev.tollgate.relay.hop;

import java.util.function.IntConsumer;

/** Says when one flow's bytes may leave on one link. Any thread may use it. */
interface Throttle {
    /** How many bytes a read should have in hand when it asks. */
    int chunkBytes();

    /** Tells the read, on any thread, how many of the bytes it may send now. It asks again for the rest. */
    void ask(int bytes, IntConsumer read);

    /** The read is over, and wants no answer. */
    default void withdraw(IntConsumer read) {}

    /** For bytes that cross no link. */
    Throttle NONE = new Throttle() {
        @Override
        public int chunkBytes() {
            return Pump.MOST_CHUNK_BYTES;
        }

        @Override
        public void ask(int bytes, IntConsumer read) {
            read.accept(bytes);
        }
    };
}
