package dev.tollgate.spark.relay;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Some bytes of one version of a file. */
@SuppressWarnings("ArrayRecordComponent")
record Excerpt(RemoteFile file, long from, byte[] bytes) {
    /** Opens the file with a request for bytes that will be needed, which saves a round trip. It may end before they do. */
    static Excerpt opening(RelayClient relay, @Nullable String etag, Span wanted) throws IOException {
        if (wanted.length() > 0) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            Transfer transfer = new Transfer(relay, etag, wanted.from(), wanted.to(), bytes::write);
            try {
                RemoteFile file = transfer.finishWithinFile();
                if (file != null) {
                    return new Excerpt(file, wanted.from(), bytes.toByteArray());
                }
            } catch (RelayFault fault) {
                if (!fault.isPastTheEnd()) {
                    throw fault;
                }
            }
        }
        return new Excerpt(relay.open(etag), 0, new byte[0]);
    }

    static Excerpt of(RemoteFile file, Span span) throws IOException {
        return new Excerpt(file, span.from(), file.read(span.from(), Math.toIntExact(span.length())));
    }

    Span span() {
        return Span.of(from, bytes.length);
    }
}
