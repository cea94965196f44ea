package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tollgate.console.ClientCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class MissingTokenTest {
    @Test
    void aMissingTokenIsAskedForByItsOption() throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            exchange.sendResponseHeaders(401, -1);
            exchange.close();
        });
        node.start();
        try {
            StringWriter errors = new StringWriter();
            String url = "http://127.0.0.1:" + node.getAddress().getPort();
            int status = Tollgate.commandLine().setErr(new PrintWriter(errors)).execute("status", "--url", url);
            assertThat(status).isEqualTo(ClientCommand.FORBIDDEN);
            assertThat(errors.toString()).contains("--token-file", "TOLLGATE_TOKEN");
        } finally {
            node.stop(0);
        }
    }
}
