package dev.tollgate.console;

import dev.tollgate.client.ClientOptions;
import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.deploy.Target;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options by which a command finds a running cluster. */
public final class ClusterAccess {
    @Option(
            names = "--url",
            split = ",",
            paramLabel = "URL",
            defaultValue = "${env:TOLLGATE_URL}",
            showDefaultValue = Visibility.NEVER,
            description = "Nodes to call, the nearest first, as URL or SITE=URL. Default: $TOLLGATE_URL.")
    public @Nullable List<String> urls;

    @Option(names = "--dir", paramLabel = "DIR", description = "The folder of a local cluster, in place of --url.")
    public @Nullable Path dir;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "A file that holds the bearer token. Default: the token in $TOLLGATE_TOKEN.")
    @Nullable
    Path tokenFile;

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            defaultValue = "${env:TOLLGATE_CA}",
            showDefaultValue = Visibility.NEVER,
            description = "The PEM file of the authority that signed the nodes' certificates. Default: $TOLLGATE_CA.")
    @Nullable
    Path authority;

    @Option(names = "--patience", paramLabel = "S", description = "Seconds for which a call is retried.")
    double patienceS;

    public ClusterAccess(double patienceS) {
        this.patienceS = patienceS;
    }

    public List<Target> targets() throws IOException {
        if (dir != null) {
            return Target.of(ClusterFile.read(dir));
        }
        if (urls == null || urls.stream().allMatch(String::isBlank)) {
            throw new InvalidInputException(
                    "--url", "is required. Give a node's address, or --dir for a local cluster.");
        }
        List<Target> targets = new ArrayList<>();
        for (String text : urls) {
            String[] parts = text.strip().split("=", 2);
            try {
                targets.add(new Target(parts.length == 2 ? parts[0] : null, new URI(parts[parts.length - 1])));
            } catch (URISyntaxException malformed) {
                throw new InvalidInputException("--url", "'" + text + "' is malformed. " + ClientOptions.URL_FORM);
            }
        }
        return targets;
    }

    public ClientOptions options() throws IOException {
        if (!(patienceS >= 0 && patienceS <= 86_400)) {
            throw new InvalidInputException("--patience", "must be from 0 to 86,400.");
        }
        // A script's unset variable arrives as an empty one, and means none, as it does for the token.
        Path trusted = authority == null || authority.toString().isBlank() ? null : authority;
        if (trusted != null && !Files.isRegularFile(trusted)) {
            throw new NoSuchFileException(trusted.toString());
        }
        String token = tokenFile != null ? null : System.getenv("TOLLGATE_TOKEN");
        ClientOptions options = ClientOptions.of(Target.urls(targets()))
                .withToken(
                        token == null || token.isBlank()
                                ? null
                                : token.replace("\uFEFF", "").strip())
                .withAuthority(trusted)
                .withPatience(Duration.ofMillis((long) (patienceS * 1000)));
        return tokenFile == null ? options : options.withTokenFile(tokenFile);
    }
}
