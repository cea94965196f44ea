package dev.tollgate.server.routing;

import dev.tollgate.formats.Binary;
import dev.tollgate.formats.Packer;
import dev.tollgate.formats.Unpacker;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.transport.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A frame is plain Smile, which the last release reads, unless the feature level allows {@link PackedEnvelopes} and it
 * has some. It is then {@link #PACKED}, and items that each begin with their kind. Envelopes of no kind travel in it
 * as runs of Smile.
 */
public final class EnvelopeCodec implements Codec<Envelope> {
    /** Smile begins with a colon. */
    private static final int PACKED = 1;

    private volatile boolean packs;

    public void useLevel(int featureLevel) {
        packs = featureLevel >= FeatureLevel.TWO;
    }

    @Override
    public byte[] encode(Supplier<@Nullable Envelope> envelopes, int enoughBytes) {
        return packs ? new FrameWriter(envelopes, enoughBytes).write() : Binary.encodeRun(envelopes, enoughBytes);
    }

    @Override
    public List<Envelope> decode(byte[] frame) {
        Unpacker in = new Unpacker(frame);
        if (!in.takeTag(PACKED)) {
            return Binary.decodeRun(frame, Envelope.class);
        }
        List<Envelope> envelopes = new ArrayList<>();
        while (in.hasMore()) {
            int kind = (int) in.count();
            if (kind == PackedEnvelopes.NONE) {
                envelopes.addAll(Binary.decodeRun(in.blob(), Envelope.class));
            } else {
                envelopes.add(PackedEnvelopes.envelope(kind, in));
            }
        }
        return envelopes;
    }

    /** One frame. It keeps the envelopes' order, and writes every one that it takes. */
    private static final class FrameWriter {
        private final Supplier<@Nullable Envelope> envelopes;
        private final int enoughBytes;
        private final Packer out = new Packer();

        /** Taken, and not yet written. */
        private @Nullable Envelope next;

        FrameWriter(Supplier<@Nullable Envelope> envelopes, int enoughBytes) {
            this.envelopes = envelopes;
            this.enoughBytes = enoughBytes;
        }

        byte[] write() {
            for (next = envelopes.get(); next != null; ) {
                Envelope envelope = next;
                int kind = PackedEnvelopes.kindOf(envelope);
                if (kind != PackedEnvelopes.NONE) {
                    begin(kind);
                    PackedEnvelopes.pack(out, envelope);
                    next = out.size() < enoughBytes ? envelopes.get() : null;
                    continue;
                }
                byte[] run = Binary.encodeRun(this::takeUnlessPackable, enoughBytes - out.size());
                if (next == null && out.size() == 0) {
                    return run;
                }
                begin(kind);
                out.blob(run);
            }
            return out.take();
        }

        private @Nullable Envelope takeUnlessPackable() {
            Envelope taken = next != null ? next : envelopes.get();
            next = taken != null && PackedEnvelopes.kindOf(taken) != PackedEnvelopes.NONE ? taken : null;
            return next == null ? taken : null;
        }

        private void begin(int kind) {
            if (out.size() == 0) {
                out.count(PACKED);
            }
            out.count(kind);
        }
    }
}
