package dev.tollgate.ledger;

/** Turns an admission and its query into bytes that stand alone, and back into equal objects. The bytes are never stored. */
public interface DecisionCodec {
    byte[] pack(Decided admitted);

    /** Any thread may call it. */
    Decided unpack(byte[] packed);
}
