package dev.tollgate.testbed.wan;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Json;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;

/** The emulator as a process, with the HTTP interface that {@link WanControl} calls. */
public final class WanProcess {
    private static final int MAX_BODY_BYTES = 1 << 20;

    private final Emulator emulator;
    private final String address;
    private final Path configFile;

    private WanProcess(Path configFile) throws IOException {
        this.configFile = configFile;
        WanConfig config = config();
        emulator = new Emulator(config);
        address = config.control();
    }

    /** Serves until the process ends. */
    public static void start(Path configFile) throws IOException {
        WanProcess process = new WanProcess(configFile);
        HttpServer server = HttpServer.create(WanAddresses.parse(process.address), 0);
        server.createContext("/", process::serve);
        server.start();
    }

    private void serve(HttpExchange exchange) throws IOException {
        try {
            reply(exchange, 200, answer(exchange));
        } catch (InvalidInputException | IOException fault) {
            reply(exchange, 400, new WanControl.Problem(String.valueOf(fault.getMessage())));
        }
    }

    /** A page from another origin can send neither PUT, DELETE nor this Host. */
    private Object answer(HttpExchange exchange) throws IOException {
        if (!Objects.equals(exchange.getRequestHeaders().getFirst("Host"), address)) {
            throw new InvalidInputException("Host", "must be " + address);
        }
        String request =
                exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
        return switch (request) {
            case "GET /health" -> Map.of("status", "ok");
            case "GET /links" -> emulator.traffic();
            case "GET /cuts" -> emulator.cuts();
            case "DELETE /cuts" -> emulator.changeCuts(cuts -> Cuts.NONE);
            case "PUT /cuts/begin" -> emulator.changeCuts(named(exchange)::plus);
            case "PUT /cuts/end" -> {
                Cuts ended = named(exchange);
                yield emulator.changeCuts(cuts -> cuts.minus(ended));
            }
            case "PUT /wiring" -> {
                emulator.rewire(config());
                yield emulator.cuts();
            }
            default -> throw new InvalidInputException("", "the emulated WAN does not serve " + request);
        };
    }

    private WanConfig config() throws IOException {
        return Documents.read(configFile, WanConfig.class);
    }

    private static Cuts named(HttpExchange exchange) throws IOException {
        return Json.parse(exchange.getRequestBody().readNBytes(MAX_BODY_BYTES), Cuts.class);
    }

    private static void reply(HttpExchange exchange, int status, Object body) throws IOException {
        try (exchange) {
            byte[] bytes = Json.bytes(body);
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            // This server closes idle connections after 30 s, and a PUT that met such a close would not be retried.
            exchange.getResponseHeaders().set("Connection", "close");
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }
}
