package dev.tollgate.sparktrial;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Tollgate's nodes as on real machines, with TLS and tokens. */
final class SecureNodes {
    private final Path authority;
    private final Path token;
    private final SSLContext tls = SSLContext.getInstance("TLS");

    /** The ports are fixed, so each trial takes loopback addresses of its own. */
    static SecureNodes onLoopback(Processes processes, Path dir) throws Exception {
        Random random = new Random();
        String subnet = "127." + (1 + random.nextInt(250)) + "." + random.nextInt(250) + ".";
        return new SecureNodes(processes, dir, subnet, site -> List.of(), List.of());
    }

    /**
     * @param dir has the topology and the folders to expose
     * @param enter gives the words that run a command at a site
     * @param options more for {@code configure}
     */
    SecureNodes(
            Processes processes, Path dir, String subnet, Function<String, List<String>> enter, List<String> options)
            throws Exception {
        Processes.JSON.writeValue(
                dir.resolve("hosts.json").toFile(),
                Map.of(
                        "reroutes",
                        false,
                        "sites",
                        Lake.SITES.stream()
                                .collect(Collectors.toMap(
                                        site -> site, site -> List.of(SparkCluster.host(subnet, site))))));
        Path kit = dir.resolve("cluster");
        String tollgate = processes.home.resolve("bin/tollgate").toString();
        List<String> configure = new ArrayList<>(List.of(
                tollgate,
                "configure",
                "--topology=" + dir.resolve("topology.json"),
                "--hosts=" + dir.resolve("hosts.json"),
                "--expose=" + dir.resolve("expose.json"),
                "--data-dir=" + Files.createDirectory(dir.resolve("data")),
                "--out=" + kit));
        configure.addAll(options);
        Processes.run(configure.toArray());
        for (JsonNode node :
                Processes.JSON.readTree(kit.resolve("cluster.json").toFile()).get("nodes")) {
            String name = node.get("name").asText();
            String site = node.get("site").asText();
            Path config = kit.resolve("hosts/" + SparkCluster.host(subnet, site) + "/" + name + ".json");
            List<String> command = new ArrayList<>(enter.apply(site));
            command.addAll(List.of(tollgate, "node", "--no-rehearsal", "--config=" + config));
            ProcessBuilder builder = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(dir.resolve(name + ".log").toFile());
            // TLS is several times slower without the second compiler.
            String compilers = node.get("role").asText().equals("relay") ? "" : " -XX:TieredStopAtLevel=1";
            builder.environment().put("TOLLGATE_JAVA_OPTIONS", "-Xmx1g -XX:+UseSerialGC" + compilers);
            processes.start(builder);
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
