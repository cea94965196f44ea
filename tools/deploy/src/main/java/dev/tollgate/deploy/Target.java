package dev.tollgate.deploy;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node that takes queries.
 *
 * @param site null if it is not known
 */
public record Target(@Nullable String site, URI url) {
    public static List<Target> of(ClusterFile cluster) {
        return cluster.serving().stream()
                .map(node -> new Target(node.site(), URI.create(node.url())))
                .toList();
    }

    public static List<URI> urls(List<Target> targets) {
        return targets.stream().map(Target::url).toList();
    }
}
