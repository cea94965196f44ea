package dev.tollgate.relay.hop;

import java.util.function.IntConsumer;

/**
 * How a node receives one read from the stop before.
 *
 * @param roomBytes that it holds before it stops reading the connection
 * @param taken is told of the bytes that have gone on
 */
record Intake(int roomBytes, IntConsumer taken) {
    /** Only TCP holds the sender back. */
    static final Intake PLAIN = new Intake(Pump.MOST_CHUNK_BYTES, bytes -> {});
}
