package dev.tollgate.relay.hop;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResumingBodyTest {
    private static final Read READ = new Read(ReadRoute.of("q", null, List.of()), "/d/file", Map.of(), false);

    /** Release 0.4.0 names a version by its time and size, which other bytes can share. */
    @ParameterizedTest
    @CsvSource({"18f2a-4, false", "18f2a-4-0123456789abcdef, true"})
    void onlyAnEtagWithAMarkIsResumedFrom(String tag, boolean resumes) {
        String etag = '"' + tag + '"';
        Content broken =
                new Content(200, Map.of("ETag", etag, "Content-Length", "4"), giving(Future.failedFuture("broken")));
        Content rest = new Content(
                206,
                Map.of("ETag", etag, "Content-Range", "bytes 0-3/4"),
                giving(Future.succeededFuture(Buffer.buffer("rest"))));

        Body body = ResumingBody.of(broken, READ, again -> Future.succeededFuture(rest))
                .body();

        assertThat(body.next(4).succeeded()).isEqualTo(resumes);
    }

    private static Body giving(Future<Buffer> chunk) {
        return new Body() {
            @Override
            public Future<Buffer> next(int bytes) {
                return chunk;
            }

            @Override
            public void close() {}
        };
    }
}
