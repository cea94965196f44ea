package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.console.Terminal;
import dev.tollgate.formats.Json;
import dev.tollgate.model.CapacityView.CellView;
import dev.tollgate.model.DateCorrection;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.ports.Ports;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Event N happened at hour N, but the third to the sixth bear a date ten hours earlier. */
class CellHistoriesTest {
    private static final List<Event> EVENTS = IntStream.rangeClosed(1, 9)
            .<Event>mapToObj(seq -> new Event.Release(
                    seq, hour(seq > 2 && seq <= 6 ? seq - 10 : seq), "q" + seq, Lease.State.COMPLETED, null))
            .toList();

    record Page(List<DateCorrection> dateCorrections, List<Event> events) {}

    @Test
    void aStretchIsFoundAndDatedByTheCorrections() throws IOException {
        int port = Ports.free();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        node.createContext("/v1/events", CellHistoriesTest::answer);
        node.start();
        List<Event> read = new ArrayList<>();
        try (TollgateClient client = TollgateClient.connect(ClientOptions.of("http://" + Ports.HOST + ":" + port))) {
            CellView cell = new CellView("all", EVENTS.size(), true, null, false, 0, 0, 0, 0, List.of(), List.of());
            CellHistories cells =
                    new CellHistories(client, List.of(), new Terminal(new PrintWriter(Writer.nullWriter())));
            cells.readBetween(cell, cells.chronology(cell), hour(4), hour(8), read::add);
        } finally {
            node.stop(0);
        }

        assertThat(read).map(Event::time).containsExactly(hour(4), hour(5), hour(6), hour(7));
    }

    private static void answer(HttpExchange exchange) throws IOException {
        byte[] page = Json.bytes(new Page(
                List.of(new DateCorrection(2, 6, hour(10).toEpochMilli())),
                EVENTS.stream()
                        .skip(number("after", exchange))
                        .limit(number("limit", exchange))
                        .toList()));
        exchange.sendResponseHeaders(200, page.length);
        exchange.getResponseBody().write(page);
        exchange.close();
    }

    private static long number(String name, HttpExchange exchange) {
        return Long.parseLong(exchange.getRequestURI().getQuery().replaceAll(".*" + name + "=(\\d+).*", "$1"));
    }

    private static Instant hour(int hours) {
        return Instant.ofEpochSecond(3600L * hours);
    }
}
