package dev.tollgate.sparktrial;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Tollgate's nodes as on real machines, with TLS and tokens. Each site's machine is a loopback address. */
final class SecureNodes {
    private final Path authority;
    private final Path token;
    private final SSLContext tls = SSLContext.getInstance("TLS");

    /** {@code dir} has the topology and the folders to expose. */
    SecureNodes(Processes processes, Path dir) throws Exception {
        // The ports are fixed, so each trial takes addresses of its own.
        Random random = new Random();
        String subnet = "127." + (1 + random.nextInt(250)) + "." + random.nextInt(250) + ".";
        Processes.JSON.writeValue(
                dir.resolve("hosts.json").toFile(),
                Map.of(
                        "sites",
                        Lake.SITES.stream()
                                .collect(Collectors.toMap(
                                        site -> site, site -> List.of(SparkCluster.host(subnet, site))))));
        Path kit = dir.resolve("cluster");
        String tollgate = processes.home.resolve("bin/tollgate").toString();
        Processes.run(
                tollgate,
                "configure",
                "--topology=" + dir.resolve("topology.json"),
                "--hosts=" + dir.resolve("hosts.json"),
                "--expose=" + dir.resolve("expose.json"),
                "--data-dir=" + Files.createDirectory(dir.resolve("data")),
                "--out=" + kit);
        try (Stream<Path> files = Files.walk(kit.resolve("hosts"))) {
            for (Path config : files.filter(
                            file -> file.getFileName().toString().matches(".*-\\d+\\.json"))
                    .toList()) {
                ProcessBuilder node = new ProcessBuilder(tollgate, "node", "--no-rehearsal", "--config=" + config)
                        .redirectErrorStream(true)
                        .redirectOutput(
                                dir.resolve(config.getFileName() + ".log").toFile());
                node.environment().put("TOLLGATE_JAVA_OPTIONS", "-Xmx1g -XX:TieredStopAtLevel=1 -XX:+UseSerialGC");
                processes.start(node);
            }
        }
        authority = kit.resolve("authority.pem");
        token = kit.resolve("operator.token");
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        try (InputStream pem = Files.newInputStream(authority)) {
            store.setCertificateEntry(
                    "authority", CertificateFactory.getInstance("X.509").generateCertificate(pem));
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        tls.init(null, trust.getTrustManagers(), null);
    }

    Map<String, String> settings() {
        return Map.of("spark.tollgate.tokenFile", token.toString(), "spark.tollgate.caFile", authority.toString());
    }

    void awaitHealth(String url) throws Exception {
        Processes.awaitStart("the health of " + url, () -> {
            try {
                get(url + "/health").close();
                return true;
            } catch (IOException notYet) {
                Thread.sleep(300);
                return false;
            }
        });
    }

    InputStream get(String url) throws IOException {
        HttpsURLConnection connection =
                (HttpsURLConnection) URI.create(url).toURL().openConnection();
        connection.setSSLSocketFactory(tls.getSocketFactory());
        connection.setRequestProperty(
                "Authorization", "Bearer " + Files.readString(token).strip());
        return connection.getInputStream();
    }
}
