package dev.tollgate.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Topology;
import dev.tollgate.ports.Ports;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs examples/trino on loopback: Tollgate, the router, PostgreSQL, the gateway, and a Trino server at each site. */
final class TrinoRig implements AutoCloseable {
    static final Path EXAMPLE = Launch.HOME.resolve("examples/trino");
    static final int START_TIMEOUT_S = 12;
    static final int MAX_RUN_TIME_S = 55;
    static final int LEASE_S = MAX_RUN_TIME_S + 2 * START_TIMEOUT_S;

    private static final Path DOWNLOADS = Launch.HOME.resolve("tools/cli/target/trino");
    private static final Path SERVER = DOWNLOADS.resolve("trino-server-476");
    private static final Pattern EXAMPLE_PORT = Pattern.compile("\\b(8080|8081|8082|7450|5432)\\b");
    private static final Map<String, String> SITE_PORTS = Map.of("fra", "8081", "iad", "8082");

    /** PBKDF2, in the form of Trino's password file. */
    private static final String HASH_OF_SECRET = "1000:0123456789abcdef:b5534dd1507108ce591e5c2a9392f428d4c1ad8e";

    /** The events of iad, which all come here and so are lost to the router. */
    final List<String> divertedEvents = new CopyOnWriteArrayList<>();

    final Path folder;
    LocalCluster cluster;
    Launch router;

    // A trial may change these before the start.
    String moreTables = "  - {name: tpch.sf300.*, sites: [iad], gb: 1}\n";
    String tenants = "";
    String residency = "{metastores: [[tpch]], own_storage: [tpch.*]}";
    UnaryOperator<String> operatorsRules = rules -> rules;
    UnaryOperator<String> configOfFra = config -> config;
    UnaryOperator<String> configOfGateway = config -> config;

    private final Map<String, String> ports = new HashMap<>();
    private final Map<String, String> catalogs = new HashMap<>();
    final Set<String> plugins = new HashSet<>(Set.of("http-event-listener", "password-authenticators"));
    private final Map<String, Launch> coordinators = new HashMap<>();
    private final List<Launch> launches = new ArrayList<>();
    private final HttpServer sink = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    TrinoRig(Path folder) throws IOException {
        this.folder = folder;
        pickPorts();
        addCatalog("tpch", "tpch", "tpch.splits-per-node=2\n");
    }

    void addCatalog(String name, String connector, String properties) {
        plugins.add(connector.replace('_', '-'));
        catalogs.put(name, "connector.name=" + connector + "\n" + properties);
    }

    void start() throws IOException, InterruptedException {
        launch(folder, EXAMPLE.resolve("make-certificates"), "localhost").expect(0);
        startSink();
        if (!Files.exists(SERVER)) {
            launch(folder, "tar", "xzf", DOWNLOADS.resolve("trino-server.tar.gz"), "-C", DOWNLOADS)
                    .expect(0);
        }
        configureRouter();
        List<Launch> servers = List.of(startTrino("fra"), startTrino("iad"), startGateway());
        Topology topology = Documents.read(
                Files.writeString(folder.resolve("topology.yaml"), example("topology.yaml") + tenants), Topology.class);
        cluster = LocalCluster.up(
                folder.resolve("cluster"), Options.of(topology).withCells(1).withWan(false));
        for (Launch server : servers) {
            server.awaitOutput("SERVER STARTED");
        }
        startRouter();
    }

    private void configureRouter() throws IOException {
        String secureFra = "https://localhost:" + ports.get("8443");
        Files.writeString(folder.resolve("catalog.yaml"), example("catalog.yaml") + moreTables);
        Files.writeString(
                folder.resolve("router.yaml"),
                example("router.yaml")
                        .replace(
                                trino("fra") + "\"",
                                secureFra + "\", password_file: password, authority: tls/authority.pem")
                        .replace("{metastores: [[tpch]], own_storage: [tpch.*]}", residency)
                        .replace("lease_s: 15300", "lease_s: " + LEASE_S)
                        .replace("start_timeout_s: 75", "start_timeout_s: " + START_TIMEOUT_S));
    }

    /** As docs/trino.md says. The plugin is copied only once, since a running server has it open. */
    void installRules(String site) throws IOException, InterruptedException {
        Launch.tollgate(folder, "trino-rules", "--config", "router.yaml", "--out", "rules")
                .expect(0);
        Path from = folder.resolve("rules/" + site);
        Path home = folder.resolve(site);
        if (!Files.exists(home.resolve("plugin/tollgate"))) {
            launch(folder, "cp", "-R", from + "/.", home).expect(0);
        }
        Files.move(
                from.resolve("etc/tollgate.rules"), home.resolve("etc/tollgate.rules"), StandardCopyOption.ATOMIC_MOVE);
    }

    void restartTrino(String site) throws IOException, InterruptedException {
        requireNonNull(coordinators.get(site)).process.destroyForcibly().waitFor();
        launchTrino(site).awaitOutput("SERVER STARTED");
    }

    String postgres() {
        return "jdbc:postgresql://localhost:" + ports.get("5432") + "/postgres";
    }

    void startRouter() throws IOException, InterruptedException {
        router = Launch.tollgate(folder, "trino-router", "--config", "router.yaml", "--dir", cluster.dir());
        launches.add(router);
        router.awaitOutput("The cluster at fra answers");
        router.awaitOutput("The cluster at iad answers");
    }

    URI gateway() {
        return URI.create("http://localhost:" + ports.get("8080"));
    }

    URI trino(String site) {
        return URI.create("http://localhost:" + ports.get(SITE_PORTS.get(site)));
    }

    URI routerUrl() {
        return URI.create("https://localhost:" + ports.get("7450"));
    }

    /** The gateway's entry for a site's cluster. */
    String backend(String site) throws IOException {
        return example("backend.json", site).replace("fra", site);
    }

    /** Trino's own command line, through the gateway. */
    Launch analyst(String sql) throws IOException {
        return java(
                folder,
                "-jar",
                DOWNLOADS.resolve("trino-cli.jar"),
                "--server",
                gateway(),
                "--user",
                "ann",
                "--execute",
                sql);
    }

    @Override
    public void close() throws IOException {
        launches.forEach(Launch::close);
        sink.stop(0);
        if (cluster != null) {
            cluster.close();
        }
        // A server that was told to stop can wait for its clients without end.
        for (Launch launch : launches) {
            launch.process
                    .onExit()
                    .completeOnTimeout(launch.process, 20, TimeUnit.SECONDS)
                    .join()
                    .destroyForcibly()
                    .onExit()
                    .join();
        }
    }

    private void pickPorts() {
        for (String port : List.of("8443", "8080", "8081", "8082", "7450", "5432")) {
            ports.put(port, String.valueOf(Ports.free()));
        }
    }

    private void startSink() {
        sink.createContext("/", exchange -> {
            divertedEvents.add(new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        sink.start();
    }

    private Launch startTrino(String site) throws IOException, InterruptedException {
        Path home = folder.resolve(site);
        Files.createDirectories(home.resolve("etc/catalog"));
        Files.createSymbolicLink(home.resolve("tls"), folder.resolve("tls"));
        Files.createDirectories(home.resolve("plugin"));
        for (String plugin : plugins) {
            Files.createSymbolicLink(home.resolve("plugin/" + plugin), SERVER.resolve("plugin/" + plugin));
        }
        String listener = example("coordinator/event-listener.properties");
        String diverted = listener.replace(
                routerUrl().toString(), "http://127.0.0.1:" + sink.getAddress().getPort());
        Files.writeString(home.resolve("etc/event-listener.properties"), site.equals("iad") ? diverted : listener);
        String config = example("coordinator/config.properties", site)
                        .replace("max-run-time=4h", "max-run-time=" + MAX_RUN_TIME_S + "s")
                + "access-control.config-files=etc/tollgate.properties,etc/access-control.properties\n";
        Files.writeString(
                home.resolve("etc/config.properties"),
                site.equals("fra") ? configOfFra.apply(config + passwords(home)) : config);
        Files.writeString(home.resolve("etc/rules.json"), operatorsRules.apply(example("coordinator/rules.json")));
        Files.writeString(
                home.resolve("etc/access-control.properties"),
                example("coordinator/access-control.properties") + "security.refresh-period=1s\n");
        for (Map.Entry<String, String> catalog : catalogs.entrySet()) {
            Files.writeString(home.resolve("etc/catalog/" + catalog.getKey() + ".properties"), catalog.getValue());
        }
        installRules(site);
        return launchTrino(site);
    }

    private Launch launchTrino(String site) throws IOException {
        Launch server = java(
                folder.resolve(site),
                "-Dconfig=etc/config.properties",
                "-Dnode.environment=example",
                "-Dnode.internal-address=127.0.0.1",
                "-Dsink.max-buffer-size=1MB",
                "-Dexchange.max-buffer-size=1MB",
                "-Djdk.attach.allowAttachSelf=true",
                "--add-modules=jdk.incubator.vector",
                "-cp",
                SERVER.resolve("lib") + "/*",
                "io.trino.server.TrinoServer");
        coordinators.put(site, server);
        return server;
    }

    /** Gives a coordinator a second port with HTTPS, which checks a password if one is sent. Returns the properties for it. */
    private String passwords(Path home) throws IOException {
        Files.writeString(folder.resolve("password"), "secret\n");
        Files.writeString(home.resolve("etc/passwords"), "tollgate:" + HASH_OF_SECRET + "\nann:" + HASH_OF_SECRET);
        Files.writeString(
                home.resolve("etc/password-authenticator.properties"),
                "password-authenticator.name=file\nfile.password-file=etc/passwords\n");
        Files.writeString(
                home.resolve("etc/server.pem"),
                Files.readString(folder.resolve("tls/router.pem"))
                        + Files.readString(folder.resolve("tls/router.key")));
        return """
                http-server.https.enabled=true
                http-server.https.port=%s
                http-server.https.keystore.path=etc/server.pem
                http-server.authentication.type=PASSWORD,INSECURE
                http-server.authentication.allow-insecure-over-http=true
                internal-communication.shared-secret=unused
                """.formatted(ports.get("8443"));
    }

    private Launch startGateway() throws IOException, InterruptedException {
        Path data = Files.createDirectory(folder.resolve("postgres"));
        List<Object> asUser = new ArrayList<>();
        if (System.getProperty("user.name").equals("root")) {
            // PostgreSQL refuses to run as root.
            Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx--x--x"));
            launch(folder, "chown", "nobody", data).expect(0);
            asUser.addAll(List.of("setpriv", "--reuid=nobody"));
        }
        Path bin = Path.of(variable("POSTGRES_BIN"));
        launch(folder, asUser, bin.resolve("initdb"), "-D", data, "-U", "gateway", "-E", "UTF8", "-A", "trust", "-N")
                .expect(0);
        launch(
                        folder,
                        asUser,
                        bin.resolve("postgres"),
                        "-D",
                        data,
                        "-h",
                        "127.0.0.1",
                        "-k",
                        "",
                        "-p",
                        ports.get("5432"))
                .awaitOutput("ready to accept connections");
        Files.writeString(
                folder.resolve("gateway.yaml"),
                configOfGateway.apply(example("gateway.yaml").replace("${ENV:GATEWAY_DATABASE_PASSWORD}", "unused")));
        return java(folder, "-jar", DOWNLOADS.resolve("gateway-ha.jar"), "gateway.yaml");
    }

    private Launch java(Path directory, Object... arguments) throws IOException {
        List<String> small = List.of("-Xmx1g", "-XX:ActiveProcessorCount=2", "-XX:+UseG1GC", "-XX:TieredStopAtLevel=1");
        Path java = Path.of(variable("TRINO_JAVA_HOME"), "bin", "java");
        return launch(directory, java, small, "-Dnode.bind-ip=127.0.0.1", List.of(arguments));
    }

    /** A list among the words stands for its entries. */
    private Launch launch(Path directory, Object... words) throws IOException {
        Launch launch = new Launch(
                directory,
                Stream.of(words).flatMap(word -> word instanceof List<?> list ? list.stream() : Stream.of(word)));
        launches.add(launch);
        return launch;
    }

    private String example(String file) throws IOException {
        return example(file, "fra");
    }

    /** The example's files for one coordinator are written for fra. */
    private String example(String file, String site) throws IOException {
        String text = Files.readString(EXAMPLE.resolve(file)).replace("8081", requireNonNull(SITE_PORTS.get(site)));
        return EXAMPLE_PORT.matcher(text).replaceAll(port -> ports.get(port.group()));
    }

    private static String variable(String name) {
        assertThat(System.getenv(name)).as("$%s, as in docs/trino.md", name).isNotBlank();
        return System.getenv(name);
    }
}
