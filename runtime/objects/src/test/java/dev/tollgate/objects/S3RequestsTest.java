package dev.tollgate.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tollgate.ports.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which requests a bucket is sent. The mock has one object, {@code segments/17.seg}. */
class S3RequestsTest {
    private static final String LISTING = """
            <ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>segments/17.seg</Key><Size>1</Size>
            <ETag>"v"</ETag><LastModified>2027-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>""";

    private final List<String> requests = new CopyOnWriteArrayList<>();
    private final AtomicInteger slowDowns = new AtomicInteger();
    private HttpServer server;

    @TempDir
    private Path folder;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), Ports.free()), 0);
        server.createContext("/", this::answer);
        server.start();
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void oneNameIsFoundWithoutListingItsFolder() throws IOException {
        try (ObjectStore store = open()) {
            assertThat(store.listAll("segments/17")).hasSize(1);
        }
        assertThat(requests).singleElement().asString().contains("prefix=segments/17");
    }

    @Test
    void aReadIsSentAgainAfterASlowDown() throws IOException {
        try (ObjectStore store = open()) {
            slowDowns.set(1);
            assertThat(store.listAll("segments/")).hasSize(1);
        }
        assertThat(requests).hasSize(2);
    }

    @Test
    void aConditionalWriteIsSentOnce() throws IOException {
        try (ObjectStore store = open()) {
            slowDowns.set(1);
            assertThatThrownBy(() -> store.putIfAbsent("key", Payload.of(new byte[1])))
                    .hasMessageContaining("503 SlowDown");
        }
        assertThat(requests).hasSize(1);
    }

    /** The SDK reads these properties as it reads AWS_USE_FIPS_ENDPOINT and AWS_USE_DUALSTACK_ENDPOINT. */
    @ParameterizedTest
    @ValueSource(strings = {"aws.useFipsEndpoint", "aws.useDualstackEndpoint"})
    void theEnvironmentDoesNotChooseTheEndpoint(String property) throws IOException {
        System.setProperty(property, "true");
        try (ObjectStore store = open()) {
            assertThat(store.listAll("")).hasSize(1);
        } finally {
            System.clearProperty(property);
        }
    }

    private ObjectStore open() throws IOException {
        Path keys = Files.writeString(
                folder.resolve("keys"), "[default]\naws_access_key_id = a\naws_secret_access_key = b\n");
        return ObjectStore.open(
                "s3://lake?region=r&endpoint=http://" + Ports.HOST + ":"
                        + server.getAddress().getPort(),
                keys);
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            requests.add(
                    exchange.getRequestMethod() + " " + exchange.getRequestURI().getQuery());
            boolean refuses = slowDowns.getAndDecrement() > 0;
            byte[] body = (refuses ? "<Error><Code>SlowDown</Code></Error>" : LISTING).getBytes(UTF_8);
            exchange.sendResponseHeaders(refuses ? 503 : 200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
