package dev.tollgate.cli;

import dev.tollgate.console.ClusterAccess;
import dev.tollgate.kubernetes.Controller;
import dev.tollgate.kubernetes.Settings;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "kubernetes", description = "Runs Kubernetes Jobs while they are admitted. See docs/kubernetes.md.")
final class KubernetesCommand implements Callable<Integer> {
    private static final Pattern ADDRESS = Pattern.compile("(.+):(\\d{1,5})");

    @Option(
            names = "--kubeconfig",
            required = true,
            paramLabel = "FILE",
            description = "Names the API server, and who to be there.")
    Path kubeconfig = Path.of("");

    @Option(
            names = "--sites",
            required = true,
            split = ",",
            paramLabel = "SITE",
            showDefaultValue = Visibility.NEVER,
            description = "The sites at which the Kubernetes cluster has nodes, labelled tollgate.dev/site=SITE.")
    List<String> sites = new ArrayList<>();

    @Option(
            names = "--relay",
            split = ",",
            paramLabel = "SITE=URL",
            showDefaultValue = Visibility.NEVER,
            description = "The relay that the site's pods are told of.")
    Map<String, URI> relays = new LinkedHashMap<>();

    @Option(
            names = "--outage",
            paramLabel = "S",
            description = "Seconds for which Jobs run on without the controller, the control plane or Tollgate.")
    int outageS = 600;

    @Option(
            names = "--kube-api-qps",
            paramLabel = "N",
            description = "The controller manager's option of that name, which limits how fast it deletes pods.")
    int kubeApiQps = 20;

    @Option(names = "--election", paramLabel = "NAMESPACE/NAME", description = "The Lease that copies compete for.")
    String election = "tollgate/tollgate-controller";

    @Option(names = "--metrics", paramLabel = "HOST:PORT", description = "Where to serve /metrics and /health.")
    @Nullable
    String metrics;

    @Mixin
    ClusterAccess cluster = new ClusterAccess(30);

    @Override
    public Integer call() throws IOException {
        if (ClassLoader.getSystemResource("io/fabric8/kubernetes/client/KubernetesClient.class") == null) {
            throw new InvalidInputException(
                    "",
                    "Its libraries are missing. Unpack tollgate-VERSION-kubernetes.tar.gz over the release archive.");
        }
        FatalErrors.exitOnAny();
        Controller.run(
                new Settings(sites, relays, outageS, kubeApiQps, election), kubeconfig, cluster.options(), address());
        return 1;
    }

    private @Nullable InetSocketAddress address() {
        if (metrics == null) {
            return null;
        }
        Matcher parts = ADDRESS.matcher(metrics);
        if (!parts.matches() || Integer.parseInt(parts.group(2)) > 65_535) {
            throw new InvalidInputException("--metrics", "must be HOST:PORT, such as 0.0.0.0:9464.");
        }
        return new InetSocketAddress(parts.group(1), Integer.parseInt(parts.group(2)));
    }
}
