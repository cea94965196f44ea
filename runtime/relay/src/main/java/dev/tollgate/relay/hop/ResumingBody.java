package dev.tollgate.relay.hop;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An answer that goes on in another if its connection breaks: the rest of its range, in the same version. One event loop uses it. */
final class ResumingBody implements Body {
    private static final Pattern START = Pattern.compile("bytes (\\d{1,18})-");

    /** Release 0.4.0 gives only a time and a size, which other bytes can share. Its ETag may come by way of newer relays. */
    private static final Pattern MARKED_ETAG = Pattern.compile("\"\\p{XDigit}+-\\p{XDigit}+-\\p{XDigit}+\"");

    private final Read read;
    private final String etag;
    private final long end;
    private final Function<Read, Future<Content>> askAgain;
    private Body body;
    private long position;
    private boolean closed;

    private ResumingBody(Content content, Read read, String etag, Function<Read, Future<Content>> askAgain) {
        this.read = read;
        this.etag = etag;
        this.askAgain = askAgain;
        body = content.body();
        Matcher start = START.matcher(content.headers().getOrDefault("Content-Range", ""));
        position = start.lookingAt() ? Long.parseLong(start.group(1)) : 0;
        end = position + content.dataBytes(read);
    }

    /** {@code askAgain} fails if the break is not one to resume from. */
    static Content of(Content content, Read read, Function<Read, Future<Content>> askAgain) {
        String etag = content.headers().get("ETag");
        return etag == null || !MARKED_ETAG.matcher(etag).matches() || content.dataBytes(read) == 0
                ? content
                : new Content(content.status(), content.headers(), new ResumingBody(content, read, etag, askAgain));
    }

    @Override
    public Future<Buffer> next(int bytes) {
        return body.next(bytes)
                .compose(
                        chunk -> {
                            position += chunk.length();
                            return Future.succeededFuture(chunk);
                        },
                        fault -> closed ? Future.failedFuture(fault) : resume(bytes, fault));
    }

    private Future<Buffer> resume(int bytes, Throwable fault) {
        if (position == end) {
            return Future.succeededFuture(Buffer.buffer());
        }
        String span = position + "-" + (end - 1);
        return askAgain.apply(read.ofVersion(etag, "bytes=" + span)).transform(rest -> {
            if (rest.failed()) {
                return Future.failedFuture(fault);
            }
            if (closed || !isOf(span, rest.result())) {
                rest.result().body().close();
                return Future.failedFuture(fault);
            }
            body.close();
            body = rest.result().body();
            return next(bytes);
        });
    }

    private boolean isOf(String span, Content rest) {
        return rest.status() == 206
                && etag.equals(rest.headers().get("ETag"))
                && rest.headers().getOrDefault("Content-Range", "").startsWith("bytes " + span + "/");
    }

    @Override
    public void close() {
        closed = true;
        body.close();
    }
}
