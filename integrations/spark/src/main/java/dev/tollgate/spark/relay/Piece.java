package dev.tollgate.spark.relay;

import java.io.IOException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A span of a file that has been asked for, together with its checksums. No byte is given out before it is verified. */
final class Piece {
    /** The sums against which a piece is verified. */
    record Check(Checksums checksums, Future<Excerpt> sums) {}

    final Span span;
    private final Future<Excerpt> data;
    private volatile @Nullable Check due;

    Piece(Span span, Future<Excerpt> data, @Nullable Check check) {
        this.span = span;
        this.data = data;
        due = check;
    }

    byte[] await() throws IOException {
        Excerpt bytes = Requests.await(data);
        Check check = due;
        if (check != null) {
            check.checksums.verify(bytes, Requests.await(check.sums));
            due = null;
        }
        return bytes.bytes();
    }

    void cancel() {
        data.cancel(true);
    }
}
