package dev.tollgate.client;

import io.vertx.core.Future;
import java.net.URI;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The way to the nodes. Its futures complete on the client's loop. */
interface Transport {
    String STREAMED = "application/x-ndjson";

    /** It carries one request at a time. */
    interface Connection {
        Future<Response> send(HttpRequest request);

        void onClosed(Runnable listener);

        void close();
    }

    /** Its head has come. Its body is read once, whole or in pieces. */
    interface Response {
        int status();

        @Nullable
        String header(String name);

        Future<byte[]> body();

        Future<?> stream(Consumer<byte[]> pieces);
    }

    Future<Connection> connect(URI node);
}
