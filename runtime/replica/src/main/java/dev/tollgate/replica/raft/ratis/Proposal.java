package dev.tollgate.replica.raft.ratis;

import dev.tollgate.ledger.Batch;
import dev.tollgate.replica.store.EncodedBatch;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/** One entry on its way into the log: a batch, or a piece of one that is too large for an entry. */
public record Proposal(Batch batch, int piece, boolean last, ByteString content) implements Message {
    public static final int MAX_BYTES = 1 << 20;

    /** A stored format. A piece begins with one of these, and a whole batch with a higher byte. */
    private static final byte FIRST = 1;

    private static final byte MIDDLE = 2;
    private static final byte LAST = 3;

    public static List<Proposal> of(EncodedBatch encoded) {
        Batch batch = encoded.batch();
        ByteString whole = UnsafeByteOperations.unsafeWrap(encoded.bytes());
        if (whole.size() <= MAX_BYTES) {
            return List.of(new Proposal(batch, 0, true, whole));
        }
        List<Proposal> pieces = new ArrayList<>();
        for (int start = 0; start < whole.size(); start += MAX_BYTES) {
            int end = Math.min(start + MAX_BYTES, whole.size());
            boolean last = end == whole.size();
            byte[] mark = {start == 0 ? FIRST : last ? LAST : MIDDLE};
            ByteString content = ByteString.copyFrom(mark).concat(whole.substring(start, end));
            pieces.add(new Proposal(batch, pieces.size(), last, content));
        }
        return pieces;
    }

    /** Whether an entry's content is a batch, and not a piece of one. */
    public static boolean isWhole(ByteString content) {
        return content.byteAt(0) > LAST;
    }

    /** Whether this may come right after {@code previous} in the log. */
    public boolean follows(@Nullable Proposal previous) {
        if (batch.seq() == 0) {
            return true;
        }
        return previous != null
                && batch.epoch() == previous.batch.epoch()
                && batch.seq() == previous.batch.seq() + (previous.last ? 1 : 0)
                && piece == (previous.last ? 0 : previous.piece + 1);
    }

    @Override
    public ByteString getContent() {
        return content;
    }

    /** Joins pieces as they are applied. Those of a batch that its leader never finished are dropped. */
    public static final class Joiner {
        private ByteString joined = ByteString.EMPTY;

        public boolean isBetweenBatches() {
            return joined.isEmpty();
        }

        /** The encoded batch that this entry completes, if it does. */
        public @Nullable ByteString add(ByteString entry) {
            byte mark = entry.byteAt(0);
            ByteString sum =
                    isWhole(entry) ? entry : (mark == FIRST ? ByteString.EMPTY : joined).concat(entry.substring(1));
            joined = mark < LAST ? sum : ByteString.EMPTY;
            return mark < LAST ? null : sum;
        }
    }
}
