package dev.tollgate.spark.relay;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.zip.CRC32;
import org.apache.hadoop.fs.ChecksumException;
import org.jspecify.annotations.Nullable;

/**
 * The {@code .NAME.crc} that Hadoop's local file system writes beside a file, and checks every read against. Hadoop's own
 * checker reads 16 KB at a time, each of which would be a round trip.
 */
final class Checksums {
    /** Hadoop's default. With another, the sums that were asked for in advance are of no use, and are asked for again. */
    static final int USUAL_CHUNK_BYTES = 512;

    private static final int MAGIC = 0x63726300; // "crc\0"
    private static final int HEADER_BYTES = 8;

    /** Enough for a file of half a megabyte, which then needs no further request. */
    private static final int SMALL_BYTES = 4096;

    /** To save requests, sums that are not needed may come to this part of the bytes that are checked. */
    private static final int WASTE_DIVISOR = 64;

    /** Each chunk of this length has a sum. */
    final int chunkBytes;

    private final RelayClient folder;
    private final RemoteFile sums;
    private final List<Excerpt> known;

    private Checksums(RelayClient folder, List<Excerpt> opening) {
        this.folder = folder;
        sums = opening.get(0).file();
        chunkBytes = ByteBuffer.wrap(opening.get(0).bytes()).getInt(Integer.BYTES);
        known = opening.stream()
                .filter(part -> Objects.equals(part.file().version(), sums.version()))
                .toList();
    }

    /** Asks for the header, and for the sums of the first bytes that will be read. */
    static List<Future<Excerpt>> request(FileAddress file, Span first) {
        Span all = new Span(
                0, sumsOf(new Span(0, file.listedLength()), USUAL_CHUNK_BYTES).to());
        List<Span> wanted = all.length() <= SMALL_BYTES
                ? List.of(all)
                : Span.merged(List.of(new Span(0, HEADER_BYTES), sumsOf(first, USUAL_CHUNK_BYTES)), 0);
        return wanted.stream()
                .map(span -> Requests.submit(file.folder(), () -> Excerpt.opening(file.checksums(), null, span)))
                .toList();
    }

    /** Null if there are none. Hadoop too ignores a file that does not begin as sums do. */
    static @Nullable Checksums await(RelayClient folder, List<Future<Excerpt>> requested) throws IOException {
        List<Excerpt> opening = new ArrayList<>();
        for (Future<Excerpt> request : requested) {
            try {
                opening.add(Requests.await(request));
            } catch (RelayFault fault) {
                if (!fault.isMissing()) {
                    throw fault;
                }
            }
        }
        if (opening.isEmpty() || opening.get(0).from() > 0) {
            return null;
        }
        ByteBuffer head = ByteBuffer.wrap(opening.get(0).bytes());
        return head.limit() >= HEADER_BYTES && head.getInt(0) == MAGIC && head.getInt(Integer.BYTES) > 0
                ? new Checksums(folder, opening)
                : null;
    }

    /** For each of the file's spans, bytes that hold its sums. Near ones share a request. */
    List<Future<Excerpt>> fetch(List<Span> spans) {
        Map<Span, Future<Excerpt>> sources = new LinkedHashMap<>();
        known.forEach(part -> sources.put(part.span(), CompletableFuture.completedFuture(part)));
        List<Span> wanted = spans.stream().map(span -> sumsOf(span, chunkBytes)).toList();
        List<Span> missing = wanted.stream()
                .filter(span ->
                        span.to() <= sums.length() && sources.keySet().stream().noneMatch(has -> covers(has, span)))
                .toList();
        for (Span span : Span.merged(missing, Span.bytes(spans) / WASTE_DIVISOR / Math.max(1, spans.size() - 1))) {
            sources.put(span, Requests.submit(folder, () -> Excerpt.of(sums, span)));
        }
        // If the sums end too soon, any bytes will do: verify finds that they lack them.
        return wanted.stream()
                .map(span -> sources.entrySet().stream()
                        .filter(source -> covers(source.getKey(), span))
                        .map(Map.Entry::getValue)
                        .findFirst()
                        .orElseGet(() -> CompletableFuture.completedFuture(known.get(0))))
                .toList();
    }

    /** The data is whole chunks, but at the file's end. */
    void verify(Excerpt data, Excerpt fetched) throws ChecksumException {
        Span needed = sumsOf(data.span(), chunkBytes);
        if (!covers(fetched.span(), needed)) {
            throw mismatch(data.from());
        }
        ByteBuffer wanted = ByteBuffer.wrap(fetched.bytes()).position((int) (needed.from() - fetched.from()));
        CRC32 sum = new CRC32();
        int count = data.bytes().length;
        for (long done = 0; done < count; done += chunkBytes) {
            sum.reset();
            sum.update(data.bytes(), (int) done, (int) Math.min(chunkBytes, count - done));
            if ((int) sum.getValue() != wanted.getInt()) {
                throw mismatch(data.from() + done);
            }
        }
    }

    private static boolean covers(Span outer, Span inner) {
        return outer.from() <= inner.from() && inner.to() <= outer.to();
    }

    private static Span sumsOf(Span data, int chunkBytes) {
        return new Span(
                HEADER_BYTES + data.from() / chunkBytes * Integer.BYTES,
                HEADER_BYTES + (data.to() + chunkBytes - 1) / chunkBytes * Integer.BYTES);
    }

    private ChecksumException mismatch(long position) {
        return new ChecksumException(
                "Checksum error at byte " + position + ", by " + sums.relay().url(), position);
    }
}
