package dev.tollgate.spark.relay;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.apache.hadoop.fs.FSInputStream;
import org.apache.hadoop.fs.FileRange;
import org.jspecify.annotations.Nullable;

/**
 * A file, read from the pieces that were fetched ahead, or else by range requests. By itself it reads ahead only while small
 * reads follow one another, since every byte is billed.
 */
final class RelayInputStream extends FSInputStream {
    private static final int LEAST_WINDOW = 4 << 10;
    private static final int MOST_WINDOW = 4 << 20;

    /** A reader that asks for this much at once knows what it wants. */
    private static final int EXACT_READ = 128 << 10;

    /** It reads ahead by this part of what has been read in a row. A relay allows a quarter more than was declared. */
    private static final int AHEAD_DIVISOR = 8;

    private final SplitBytes foreseen;
    private final Consumer<List<Piece>> onFetch;
    private final long length;

    /** What it last had to fetch itself, but for the pieces that it has reached. */
    private List<Piece> unforeseen = new ArrayList<>();

    private byte[] window = new byte[0];
    private Span windowSpan = new Span(-1, -1);
    private @Nullable Piece windowPiece;
    private boolean windowWasForeseen;
    private long position;

    /** Where the small reads that follow one another began. */
    private long runStart;

    RelayInputStream(SplitBytes foreseen, Consumer<List<Piece>> onFetch) {
        this.foreseen = foreseen;
        this.onFetch = onFetch;
        length = foreseen.file.file.length();
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] into, int offset, int wanted) throws IOException {
        if (wanted == 0 || position >= length) {
            return wanted == 0 ? 0 : -1;
        }
        if (!windowSpan.contains(position)) {
            fill((int) Math.min(wanted, length - position));
        }
        int count = (int) Math.min(wanted, windowSpan.to() - position);
        System.arraycopy(window, (int) (position - windowSpan.from()), into, offset, count);
        position += count;
        return count;
    }

    /** Asks for all the ranges at once. They are then read on the task's own thread, where a fault fails the task. */
    @Override
    public void readVectored(List<? extends FileRange> ranges, IntFunction<ByteBuffer> allocate) throws IOException {
        fetch(ranges.stream()
                .flatMap(range -> Span.of(range.getOffset(), range.getLength()).without(List.of(windowSpan)).stream())
                .toList());
        if (windowPiece != null) {
            unforeseen.add(windowPiece); // An earlier range may take the window's place before its turn comes.
        }
        super.readVectored(ranges, allocate);
    }

    private void fill(int wanted) throws IOException {
        Optional<Piece> found = find();
        if (found.isEmpty()) {
            fetch(List.of(around(wanted)));
            found = find();
        }
        Piece piece = found.orElseThrow();
        try {
            window = piece.await();
        } catch (IOException fault) {
            throw RelayFault.failTask(fault);
        }
        windowPiece = piece;
        windowSpan = piece.span;
        windowWasForeseen = !unforeseen.remove(piece);
    }

    private Optional<Piece> find() {
        return unforeseen.stream()
                .filter(piece -> piece.span.contains(position))
                .findFirst()
                .or(() -> foreseen.advanceTo(position));
    }

    private void fetch(List<Span> spans) {
        unforeseen = new ArrayList<>(foreseen.fetchMissing(spans));
        onFetch.accept(unforeseen);
    }

    /** The last window reaches back, since a footer is read from its end. */
    private Span around(int wanted) {
        boolean sequential = position == windowSpan.to();
        if (!sequential || windowWasForeseen || wanted >= EXACT_READ) {
            runStart = position + wanted;
        }
        int ahead = (int) Math.max(LEAST_WINDOW, Math.min(MOST_WINDOW, (position - runStart) / AHEAD_DIVISOR));
        int size = Math.max(wanted, ahead);
        return Span.of(sequential ? position : Math.max(0, Math.min(position, length - size)), size);
    }

    @Override
    public void seek(long to) throws IOException {
        if (to < 0 || to > length) {
            throw new EOFException(
                    "Cannot seek to " + to + " in " + foreseen.file.file.relay().url());
        }
        position = to;
    }

    @Override
    public long getPos() {
        return position;
    }

    @Override
    public boolean seekToNewSource(long to) {
        return false;
    }
}
