package dev.tollgate.spark.relay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What has been fetched of one split ahead of its reader. Metadata stays until the split ends. Data is read front to back, so
 * a piece is dropped once the reader is past it.
 *
 * <pre>
 * planned -> requested -> dropped
 * </pre>
 */
final class SplitBytes {
    final OpenFile file;

    private final List<Piece> metadata;
    private final Deque<Span> planned = new ArrayDeque<>();
    private final Deque<Piece> requested = new ArrayDeque<>();
    private final long mostAheadBytes;

    SplitBytes(OpenFile file, long mostAheadBytes) {
        this.file = file;
        this.mostAheadBytes = mostAheadBytes;
        metadata = new ArrayList<>(file.tail);
    }

    /** Asks at once for whatever of these is neither here nor planned. The caller holds those pieces. */
    synchronized List<Piece> fetchMissing(Collection<Span> wanted) {
        return file.fetch(missing(wanted));
    }

    synchronized void keep(List<Piece> pieces) {
        metadata.addAll(pieces);
    }

    /** Call it once. */
    synchronized void plan(Collection<Span> data) {
        planned.addAll(missing(data));
    }

    /** Requests planned pieces until about that many more bytes are held, and returns how many. */
    synchronized long request(long bytes) {
        List<Span> next = new ArrayList<>();
        long taken = 0;
        while (!planned.isEmpty() && taken < bytes) {
            taken += planned.element().length();
            next.add(planned.remove());
        }
        requested.addAll(file.fetch(next));
        return taken;
    }

    synchronized long heldBytes() {
        return requested.stream().mapToLong(piece -> piece.span.length()).sum();
    }

    /** The reader has come to that position. Empty if nobody foresaw it. */
    synchronized Optional<Piece> advanceTo(long position) {
        Optional<Piece> kept =
                metadata.stream().filter(piece -> piece.span.contains(position)).findFirst();
        if (kept.isPresent() || dataSpans().noneMatch(span -> span.contains(position))) {
            return kept;
        }
        while (!requested.isEmpty() && !requested.element().span.contains(position)) {
            requested.remove().cancel();
        }
        planned.removeIf(span -> span.to() <= position);
        // Pieces that are requested together share one request for their checksums.
        long room = mostAheadBytes - heldBytes();
        if (room >= mostAheadBytes / 4) {
            request(room);
        }
        return Optional.of(requested.element());
    }

    synchronized void close() {
        requested.forEach(Piece::cancel);
        requested.clear();
        planned.clear();
        metadata.clear();
    }

    private List<Span> missing(Collection<Span> wanted) {
        return file.divide(
                wanted,
                Span.merged(
                        Stream.concat(metadata.stream().map(piece -> piece.span), dataSpans())
                                .toList(),
                        0));
    }

    private Stream<Span> dataSpans() {
        return Stream.concat(requested.stream().map(piece -> piece.span), planned.stream());
    }
}
