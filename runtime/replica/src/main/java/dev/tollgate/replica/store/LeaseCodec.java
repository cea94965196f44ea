package dev.tollgate.replica.store;

import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.Packer;
import dev.tollgate.formats.Unpacker;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.DecisionCodec;

/** Packs a live lease's query and decision as the log does, but with the texts in place: a pool would keep its whole page alive. */
final class LeaseCodec implements DecisionCodec {
    /** Only the thread that applies packs. */
    private final Packer out = new Packer();

    @Override
    public byte[] pack(Decided admitted) {
        out.clear();
        new PackedDecision(requireNonNull(admitted.query()), admitted.decision()).write(out, null);
        return out.toBytes();
    }

    @Override
    public Decided unpack(byte[] packed) {
        PackedDecision read = PackedDecision.read(new Unpacker(packed, 0), null, true);
        return new Decided(read.query(), read.decision(), null);
    }
}
