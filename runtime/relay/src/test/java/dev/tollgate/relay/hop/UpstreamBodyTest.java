package dev.tollgate.relay.hop;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class UpstreamBodyTest {
    private static final int HEALTHY_BYTES = 4 << 20;

    private final Semaphore overflow = new Semaphore(0);
    private final Vertx vertx = Vertx.vertx();
    private final Context loop = vertx.getOrCreateContext();
    private final HttpClient client =
            vertx.createHttpClient(new HttpClientOptions().setMaxChunkSize(UpstreamBody.MOST_PIECE_BYTES));
    private final int port = vertx.createHttpServer()
            .requestHandler(request -> request.response()
                    .end(Buffer.buffer(new byte[Integer.parseInt(request.path().substring(1))])))
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();

    @AfterEach
    void stop() {
        vertx.close().await();
    }

    /** An answer that has come whole leaves its connection to the next read, though none of it has been taken. */
    @ParameterizedTest
    @ValueSource(ints = {50_000, 200_000, 450_000, 500_000, 550_000, 700_000})
    void aStalledReadNeitherHoldsUpNorBreaksTheNext(int bytesPastItsRoom) throws Exception {
        Body stalled = open(Pump.MOST_CHUNK_BYTES + bytesPastItsRoom);
        Thread.sleep(200);
        Body healthy = open(HEALTHY_BYTES);
        onLoop(() -> {
            stalled.close();
            return Future.succeededFuture();
        });
        int bytes = 0;
        for (int more = 1; more > 0; bytes += more) {
            more = onLoop(() -> healthy.next(Pump.MOST_CHUNK_BYTES)).length();
        }
        assertThat(bytes).isEqualTo(HEALTHY_BYTES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatAStalledReadBorrowsIsGivenBack(boolean resumes) throws Exception {
        int lentBytes = 1 << 20;
        overflow.release(lentBytes);
        Body stalled = open(HEALTHY_BYTES);
        while (overflow.availablePermits() > UpstreamBody.MOST_PIECE_BYTES) {
            Thread.sleep(10);
        }
        if (resumes) {
            while (onLoop(() -> stalled.next(Pump.MOST_CHUNK_BYTES)).length() > 0) {}
        } else {
            onLoop(() -> {
                stalled.close();
                return Future.succeededFuture();
            });
        }
        assertThat(overflow.availablePermits()).isEqualTo(lentBytes);
    }

    private Body open(int bytes) {
        return onLoop(() -> client.request(HttpMethod.GET, port, "127.0.0.1", "/" + bytes)
                .compose(request -> request.send().map(response -> new UpstreamBody(response, false, overflow))));
    }

    private <T> T onLoop(Supplier<Future<T>> step) {
        Promise<T> done = Promise.promise();
        loop.runOnContext(now -> step.get().onComplete(done));
        return done.future().await();
    }
}
