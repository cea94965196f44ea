package dev.tollgate.relay.link;

/** A read's request to send bytes that it has in hand. It may wait for its floor and for spare at once. */
public interface Ask {
    int bytes();

    /** False if the read has been served another way meanwhile, or is over. Any thread may call it. */
    boolean tryGrant(int bytes);
}
