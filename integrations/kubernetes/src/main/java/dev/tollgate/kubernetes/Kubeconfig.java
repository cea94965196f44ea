package dev.tollgate.kubernetes;

import dev.tollgate.model.InvalidInputException;
import io.fabric8.kubernetes.api.model.NamedAuthInfo;
import io.fabric8.kubernetes.api.model.NamedContext;
import io.fabric8.kubernetes.client.Config;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.KubernetesClientBuilder;
import io.fabric8.kubernetes.client.internal.KubeConfigUtils;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Connects as one file says. Nothing comes from the environment, so the controller never acts on a cluster by accident. */
final class Kubeconfig {
    private static final int TIMEOUT_MS = 10_000;
    private static final int WATCH_AGAIN_MS = 200;

    private Kubeconfig() {}

    static KubernetesClient connect(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new NoSuchFileException(file.toString());
        }
        Config config = read(file);
        config.setRequestTimeout(TIMEOUT_MS);
        // A step that fails reads the Job again, which a retry would only delay.
        config.setRequestRetryBackoffLimit(0);
        // The pause doubles up to 32 times this.
        config.setWatchReconnectInterval(WATCH_AGAIN_MS);
        // The JDK's client fails every open call when a server ends an HTTP/2 connection, as API servers do to spread
        // load.
        config.setHttp2Disable(true);
        String user = config.getCurrentContext().getContext().getUser();
        for (NamedAuthInfo named : KubeConfigUtils.parseConfig(file.toFile()).getUsers()) {
            if (named.getName().equals(user)
                    && named.getUser() != null
                    && named.getUser().getTokenFile() != null) {
                Path token = file.resolveSibling(named.getUser().getTokenFile());
                Files.readString(token);
                config.setOauthTokenProvider(() -> token(token));
            }
        }
        return new KubernetesClientBuilder().withConfig(config).build();
    }

    private static Config read(Path file) {
        Config config;
        boolean namesServer;
        try {
            config = Config.fromKubeconfig(file.toFile());
            NamedContext context = config.getCurrentContext();
            namesServer = context != null
                    && KubeConfigUtils.parseConfig(file.toFile()).getClusters().stream()
                            .anyMatch(one ->
                                    one.getName().equals(context.getContext().getCluster())
                                            && one.getCluster().getServer() != null);
        } catch (RuntimeException malformed) {
            throw new InvalidInputException("--kubeconfig", file + " is not a kubeconfig. " + malformed.getMessage());
        }
        if (!namesServer) {
            throw new InvalidInputException("--kubeconfig", file + " has no current-context that leads to a server.");
        }
        return config;
    }

    /** The kubelet replaces a service account's token every hour, and the library does not read tokenFile. */
    private static String token(Path file) {
        try {
            return Files.readString(file).strip();
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }
}
