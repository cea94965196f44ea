package dev.tollgate.replica.store;

import dev.tollgate.model.Event;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Events as some disk or object has them, to be compared with another's. Every read throws if they are not all there. */
public final class StoredEvents {
    private static final int PAGE_BYTES = 1 << 20;

    /** Gives what {@link #page} gave elsewhere. */
    @FunctionalInterface
    public interface Pages {
        List<byte[]> from(long seq) throws IOException;
    }

    /** Each of the two is null if it cannot be decoded. */
    public record Difference(
            long seq, @Nullable Event ours, @Nullable Event theirs) {}

    @FunctionalInterface
    private interface Blocks {
        /** The block of that event, and a few after it. */
        List<EventBlock> from(long seq) throws IOException;
    }

    private final Blocks blocks;

    private StoredEvents(Blocks blocks) {
        this.blocks = blocks;
    }

    static StoredEvents in(SegmentReader segment) {
        return new StoredEvents(segment::blocksFrom);
    }

    /** A read that fails here does not stop the history. The event may be yet to come, and damage is the scrub's to repair. */
    public static StoredEvents in(DiskHistory history) {
        return new StoredEvents(seq -> history.inSegments(store -> readable(store, seq), List.of()));
    }

    public static StoredEvents in(Pages pages) {
        return new StoredEvents(
                seq -> pages.from(seq).stream().map(EventBlock::new).toList());
    }

    private static List<EventBlock> readable(SegmentStore store, long seq) {
        try {
            return seq <= store.lastSeq() ? store.blocksFrom(seq) : List.of();
        } catch (IOException unread) {
            return List.of();
        }
    }

    private List<EventBlock> blocksFrom(long seq) throws IOException {
        List<EventBlock> found = blocks.from(seq);
        if (found.isEmpty()) {
            throw new IOException("event " + seq + " cannot be read");
        }
        return found;
    }

    /** Whether it has that event yet. */
    public boolean has(long seq) throws IOException {
        return !blocks.from(seq).isEmpty();
    }

    /** Of the blocks with those events. It decodes nothing, so equal events that are cut into other blocks have another. */
    public Checksum checksum(long firstSeq, long lastSeq) throws IOException {
        CRC32C crc = new CRC32C();
        long bytes = 0;
        for (long next = firstSeq; next <= lastSeq; ) {
            for (EventBlock block : blocksFrom(next)) {
                if (next <= lastSeq) {
                    crc.update(block.bytes());
                    bytes += block.bytes().length;
                    next = block.lastSeq() + 1;
                }
            }
        }
        return new Checksum(bytes, crc.getValue());
    }

    /** The blocks of the first of those events, as many as suit one message. */
    public List<byte[]> page(long firstSeq, long lastSeq) throws IOException {
        List<byte[]> page = new ArrayList<>();
        for (long next = firstSeq, bytes = 0; next <= lastSeq && bytes < PAGE_BYTES; ) {
            for (EventBlock block : blocksFrom(next)) {
                page.add(block.bytes());
                bytes += block.bytes().length;
                next = block.lastSeq() + 1;
            }
        }
        return page;
    }

    /** Null if there is none among those events, however they are cut. */
    public @Nullable Difference firstDifference(StoredEvents other, long firstSeq, long lastSeq) throws IOException {
        Queue<Optional<Event>> ownAhead = new ArrayDeque<>();
        Queue<Optional<Event>> otherAhead = new ArrayDeque<>();
        for (long seq = firstSeq; seq <= lastSeq; seq++) {
            Event ours = take(seq, ownAhead);
            Event theirs = other.take(seq, otherAhead);
            if (ours == null || !ours.equals(theirs)) {
                return new Difference(seq, ours, theirs);
            }
        }
        return null;
    }

    private @Nullable Event take(long seq, Queue<Optional<Event>> ahead) throws IOException {
        if (ahead.isEmpty()) {
            List<EventBlock> found = blocksFrom(seq);
            try {
                found.forEach(block -> block.read(seq, event -> ahead.add(Optional.of(event))));
            } catch (RuntimeException garbled) {
                ahead.add(Optional.empty());
            }
        }
        return ahead.remove().orElse(null);
    }
}
