package dev.tollgate.sparktrial;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tollgate.ports.Ports;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.CatalogHandlers;
import org.apache.iceberg.rest.RESTSerializers;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.apache.iceberg.shaded.com.fasterxml.jackson.annotation.JsonAutoDetect;
import org.apache.iceberg.shaded.com.fasterxml.jackson.annotation.PropertyAccessor;
import org.apache.iceberg.shaded.com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.iceberg.shaded.com.fasterxml.jackson.databind.PropertyNamingStrategies;

/** Serves the tables of a JDBC catalog by Iceberg's REST protocol, with Iceberg's own handlers. */
final class RestCatalog {
    private final ObjectMapper json = new ObjectMapper()
            .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
            .setPropertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE);
    private final Configuration conf = new Configuration();
    private final String database;
    private final int port = Ports.free();

    RestCatalog(String database, Map<String, String> sparkSettings) throws IOException {
        this.database = database;
        sparkSettings.forEach((key, value) -> conf.set(key.replaceFirst("^spark\\.hadoop\\.", ""), value));
        RESTSerializers.registerAll(json);
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", port), 0);
        server.createContext(
                "/v1/config",
                call -> send(
                        call,
                        200,
                        ConfigResponse.builder()
                                .withOverride("rest-metrics-reporting-enabled", "false")
                                .build()));
        server.createContext("/v1/namespaces/", this::serve);
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + port;
    }

    private void serve(HttpExchange call) throws IOException {
        try (JdbcCatalog tables = new JdbcCatalog()) {
            tables.setConf(conf);
            tables.initialize(
                    "lake", Map.of("uri", database, "warehouse", "unused", "jdbc.init-catalog-tables", "false"));
            send(call, 200, answer(tables, call));
        } catch (RuntimeException fault) {
            int status = fault instanceof NoSuchTableException ? 404 : 400;
            send(
                    call,
                    status,
                    ErrorResponse.builder()
                            .responseCode(status)
                            .withType(fault.getClass().getSimpleName())
                            .withMessage(fault.toString())
                            .build());
        }
    }

    /** The path is /v1/namespaces/NAMESPACE/tables, and perhaps a table's name. */
    private Object answer(JdbcCatalog tables, HttpExchange call) throws IOException {
        String[] path = call.getRequestURI().getPath().split("/");
        Namespace namespace = Namespace.of(path[3]);
        if (path.length == 5) {
            return CatalogHandlers.stageTableCreate(
                    tables, namespace, json.readValue(call.getRequestBody(), CreateTableRequest.class));
        }
        TableIdentifier table = TableIdentifier.of(namespace, path[5]);
        return call.getRequestMethod().equals("POST")
                ? CatalogHandlers.updateTable(
                        tables, table, json.readValue(call.getRequestBody(), UpdateTableRequest.class))
                : CatalogHandlers.loadTable(tables, table);
    }

    private void send(HttpExchange call, int status, Object body) throws IOException {
        byte[] bytes = json.writeValueAsBytes(body);
        try (call) {
            call.sendResponseHeaders(status, bytes.length);
            call.getResponseBody().write(bytes);
        }
    }
}
