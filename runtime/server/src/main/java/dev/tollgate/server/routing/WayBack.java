package dev.tollgate.server.routing;

/** Takes an envelope to the node that asked. */
interface WayBack {
    /** Runs {@code left} once this node no longer holds the envelope. */
    void send(Envelope envelope, Runnable left);

    default void send(Envelope envelope) {
        send(envelope, () -> {});
    }
}
