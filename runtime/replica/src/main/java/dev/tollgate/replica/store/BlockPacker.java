package dev.tollgate.replica.store;

import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.Binary;
import dev.tollgate.formats.Packer;
import dev.tollgate.formats.TextPool;
import dev.tollgate.model.Event;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes {@link EventBlock}s. It copies each decision from the log's bytes, and packs it only if they lack it. */
final class BlockPacker {
    private static final int NO_POOL = -1;
    private static final int OWN_POOL = -2;
    private static final long FURTHEST_SECOND = 1L << 40;

    private final @Nullable EncodedBatch source;
    private final List<EventBlock> blocks = new ArrayList<>();
    private final Packer body = new Packer();
    private final Packer one = new Packer();
    private TextPool.Builder ownPool = new TextPool.Builder();
    private int nextSlice;

    /** The page of the source whose pool the block uses. */
    private int page = NO_POOL;

    private long firstSeq;
    private long timeMs;
    private int count;

    private BlockPacker(@Nullable EncodedBatch source) {
        this.source = source;
    }

    /** {@code source} is the batch that made the events, if it is at hand. */
    static List<EventBlock> pack(List<Event> events, @Nullable EncodedBatch source) {
        BlockPacker packer = new BlockPacker(source);
        events.forEach(packer::add);
        packer.endBlock();
        return packer.blocks;
    }

    private void add(Event event) {
        Instant time = event.time();
        boolean wholeMs = time.getNano() % 1_000_000 == 0 && Math.abs(time.getEpochSecond()) < FURTHEST_SECOND;
        PackedDecision made = wholeMs ? decisionOf(event) : null;
        EncodedBatch.Slice slice = made == null ? null : sliceOf(made);
        int needed = made == null ? NO_POOL : slice == null ? OWN_POOL : slice.page();
        if (isFull() || event.seq() != firstSeq + count || (needed != NO_POOL && page != NO_POOL && needed != page)) {
            endBlock();
        }
        if (count++ == 0) {
            firstSeq = event.seq();
            timeMs = wholeMs ? time.toEpochMilli() : 0;
        }
        page = needed == NO_POOL ? page : needed;

        one.clear();
        long head = wholeMs ? (time.toEpochMilli() - timeMs) << EventBlock.KIND_BITS : 0;
        if (made != null && event instanceof Event.Admit admit) {
            write(head | EventBlock.ADMIT, made, slice);
            EventBlock.ADMIT_REST.write(one, admit);
        } else if (made != null && event instanceof Event.Reject reject) {
            write(head | EventBlock.REJECT, made, slice);
            EventBlock.REJECT_REST.write(one, reject);
        } else if (wholeMs && event instanceof Event.Release release) {
            one.count(head | EventBlock.RELEASE);
            EventBlock.RELEASE_REST.write(one, release);
        } else if (wholeMs && event instanceof Event.Loan loan) {
            one.count(head | EventBlock.LOAN);
            EventBlock.LOAN_REST.write(one, loan);
        } else {
            one.count(EventBlock.SMILE);
            one.blob(Binary.encode(event));
        }
        body.count(one.size());
        body.append(one);
    }

    /** A page's events take a little more than its entries did, and a second block would repeat its pool. */
    private boolean isFull() {
        return body.size() + ownPool.sizeBytes() >= (page < 0 ? 1 : 2) * EncodedBatch.PAGE_BYTES;
    }

    private static @Nullable PackedDecision decisionOf(Event event) {
        if (event instanceof Event.Admit admit
                && admit.id().equals(admit.decision().id())) {
            return new PackedDecision(admit.query(), admit.decision());
        }
        return event instanceof Event.Reject reject
                        && reject.query() != null
                        && reject.id().equals(reject.decision().id())
                ? new PackedDecision(reject.query(), reject.decision())
                : null;
    }

    /** Events come in the order of their entries, and hold the very objects that those did. */
    @SuppressWarnings("ReferenceEquality")
    private EncodedBatch.@Nullable Slice sliceOf(PackedDecision made) {
        List<EncodedBatch.Slice> slices = source == null ? List.of() : source.slices();
        for (int at = nextSlice; at < slices.size(); at++) {
            if (slices.get(at).decision() == made.decision() && slices.get(at).query() == made.query()) {
                nextSlice = at + 1;
                return slices.get(at);
            }
        }
        return null;
    }

    private void write(long head, PackedDecision made, EncodedBatch.@Nullable Slice slice) {
        one.count(head);
        if (slice == null) {
            made.write(one, ownPool);
        } else {
            one.append(requireNonNull(source).bytes(), slice.from(), slice.to());
        }
    }

    private void endBlock() {
        if (count == 0) {
            return;
        }
        one.clear();
        one.count(firstSeq);
        one.count(count);
        one.count(timeMs);
        one.blob(page < 0 ? ownPool.toBytes() : requireNonNull(source).poolOf(page));
        one.append(body);
        blocks.add(new EventBlock(one.toBytes()));
        body.clear();
        ownPool = new TextPool.Builder();
        page = NO_POOL;
        count = 0;
    }
}
