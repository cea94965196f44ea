package dev.tollgate.sparktrial;

import dev.tollgate.ports.Ports;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** A real S3 server at each site, with one bucket. */
final class Stores {
    private static final int PORTS = 8;
    private static final String REGION = "us-east-1";

    private final Processes processes;
    private final Map<String, Integer> ports = new HashMap<>();
    private final Map<String, Process> servers = new HashMap<>();

    /** It does not wait for them. */
    Stores(Processes processes) throws IOException {
        this.processes = processes;
        Processes.run(script(), "install");
        for (String site : Lake.SITES) {
            ports.put(site, Ports.freeRange(PORTS));
            start(site);
        }
    }

    static String bucket(String site) {
        return "lake-" + site;
    }

    /** As Spark names it. */
    static String path(String site, String prefix) {
        return "s3a://" + bucket(site) + "/" + prefix;
    }

    void start(String site) throws IOException {
        ProcessBuilder server = new ProcessBuilder(
                        script().toString(),
                        "serve",
                        folder(site).toString(),
                        ports.get(site).toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        processes.folder.resolve("store-" + site + ".log").toFile()));
        servers.put(site, processes.start(server));
    }

    void await(String site) {
        Processes.run(script(), "await", folder(site), ports.get(site), bucket(site));
    }

    /** SIGKILL. */
    void kill(String site) {
        servers.get(site).destroyForcibly().onExit().join();
    }

    /** An entry of the relays' list of folders. */
    Map<String, ?> exposure(String name, String site, String prefix) {
        String url = "s3://" + bucket(site) + "/" + prefix + "?endpoint=" + endpoint(site) + "&region=" + REGION;
        return Map.of(
                "name",
                name,
                "site",
                site,
                "path",
                url,
                "credentials_file",
                credentials(site).toString(),
                "tenants",
                List.of("*"));
    }

    /** All that Spark needs in order to reach the buckets. It asks no other host for a region or for keys. */
    Map<String, String> settings() throws Exception {
        Map<String, String> s3a = new TreeMap<>(Map.of(
                "aws.credentials.provider", "org.apache.hadoop.fs.s3a.SimpleAWSCredentialsProvider",
                "endpoint", endpoint(Lake.HOME),
                "endpoint.region", REGION,
                "path.style.access", "true",
                "buffer.dir", processes.folder.resolve("uploads").toString(),
                // By default, Hadoop tries a store that is down for many minutes.
                "attempts.maximum", "1",
                "retry.limit", "1"));
        for (String site : Lake.SITES) {
            Processes.await(
                    "the keys of " + site, () -> credentials(site).toFile().length() > 0);
            Properties keys = new Properties();
            try (Reader file = Files.newBufferedReader(credentials(site))) {
                keys.load(file);
            }
            String own = "bucket." + bucket(site) + ".";
            s3a.put(own + "endpoint", endpoint(site));
            s3a.put(own + "access.key", keys.getProperty("aws_access_key_id"));
            s3a.put(own + "secret.key", keys.getProperty("aws_secret_access_key"));
        }
        Map<String, String> settings = new TreeMap<>();
        s3a.forEach((key, value) -> settings.put("spark.hadoop.fs.s3a." + key, value));
        return settings;
    }

    String endpoint(String site) {
        return "http://127.0.0.1:" + ports.get(site);
    }

    Path credentials(String site) {
        return folder(site).resolve("credentials");
    }

    private Path folder(String site) {
        return processes.folder.resolve("store-" + site);
    }

    private Path script() {
        return processes.home.resolve("testing/seaweedfs/run");
    }
}
