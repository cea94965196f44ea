package dev.tollgate.spark.relay;

import dev.tollgate.spark.plan.Copy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One version of a file behind a relay, with its checksums. Any thread may fetch pieces of it. */
final class OpenFile {
    /** A gap of this size costs less than another request's headers. */
    private static final int GAP_BYTES = 1 << 10;

    /** A new connection or read starts with a small window, so a long span arrives sooner as several. */
    private static final int PIECES = 8;

    private static final int LEAST_PIECE_BYTES = 256 << 10;
    private static final int MOST_PIECE_BYTES = 1 << 20;

    final RemoteFile file;

    /** Its last bytes, if they came with its opening. */
    final List<Piece> tail;

    private final RelayClient folder;
    private final @Nullable Checksums checksums;

    /** Pieces begin and end at multiples of this. */
    private final int chunkBytes;

    private OpenFile(RelayClient folder, Excerpt opening, @Nullable Checksums checksums) {
        this.folder = folder;
        this.checksums = checksums;
        file = opening.file();
        chunkBytes = checksums == null ? 1 : checksums.chunkBytes;
        Span span = opening.span();
        tail = span.length() > 0 && aligned(span).equals(span)
                ? checked(List.of(span), List.of(CompletableFuture.completedFuture(opening)), sums(List.of(span)))
                : List.of();
    }

    /** Learns its version and length, and gets its last bytes and their checksums, all in one round trip. */
    static OpenFile open(FileAddress address, int tailBytes) throws IOException {
        long from = Math.max(0, address.listedLength() - tailBytes);
        Span tail = tailBytes == 0
                ? new Span(0, 0)
                : new Span(from - from % Checksums.USUAL_CHUNK_BYTES, address.listedLength());
        String etag = address.listedEtag();
        Future<Excerpt> first = Requests.submit(address.folder(), () -> Excerpt.opening(address.file(), etag, tail));
        List<Future<Excerpt>> sums = address.hasChecksums() ? Checksums.request(address, tail) : List.of();
        Excerpt opening = Requests.await(first);
        if (etag != null && !Copy.nameSameBytes(etag, opening.file().version())) {
            throw new IOException("The relay named no version of " + address.name()
                    + ", or another than the listed one. Let its ETag and If-Match headers through.");
        }
        return new OpenFile(address.folder(), opening, Checksums.await(address.folder(), sums));
    }

    /** The pieces, in order, that bring what is wanted and not yet had. */
    List<Span> divide(Collection<Span> wanted, Collection<Span> had) {
        List<Span> missing = wanted.stream()
                .map(span -> new Span(Math.max(0, span.from()), Math.min(file.length(), span.to())))
                .flatMap(span -> span.without(had).stream())
                .map(this::aligned)
                .toList();
        List<Span> merged = Span.merged(missing, GAP_BYTES);
        long size = Math.max(LEAST_PIECE_BYTES, Math.min(MOST_PIECE_BYTES, Span.bytes(merged) / PIECES));
        return merged.stream()
                .flatMap(span -> span.cutInto(roundedUp(size)).stream())
                .toList();
    }

    /** Asks for all of them at once. They are spans that {@link #divide} gave. */
    List<Piece> fetch(List<Span> spans) {
        List<Future<Excerpt>> sums = sums(spans);
        List<Future<Excerpt>> data = spans.stream()
                .map(span -> Requests.submit(folder, () -> Excerpt.of(file, span)))
                .toList();
        return checked(spans, data, sums);
    }

    private List<Future<Excerpt>> sums(List<Span> spans) {
        return checksums == null ? List.of() : checksums.fetch(spans);
    }

    private List<Piece> checked(List<Span> spans, List<Future<Excerpt>> data, List<Future<Excerpt>> sums) {
        List<Piece> pieces = new ArrayList<>();
        for (int i = 0; i < spans.size(); i++) {
            pieces.add(new Piece(
                    spans.get(i), data.get(i), checksums == null ? null : new Piece.Check(checksums, sums.get(i))));
        }
        return pieces;
    }

    private Span aligned(Span span) {
        return new Span(span.from() - span.from() % chunkBytes, Math.min(file.length(), roundedUp(span.to())));
    }

    private long roundedUp(long bytes) {
        return (bytes + chunkBytes - 1) / chunkBytes * chunkBytes;
    }
}
