package dev.tollgate.trino;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tollgate.formats.Json;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sites whose clusters are switched on in the gateway. Until the gateway has said, all count as on. */
final class GatewayGroups implements Predicate<String> {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayGroups.class);

    private record Backend(@JsonProperty("routingGroup") String routingGroup, boolean active) {}

    private final CoordinatorHttp gateway;
    private volatile @Nullable Set<String> active;
    private volatile boolean asking;
    private volatile boolean failing;

    GatewayGroups(CoordinatorHttp gateway) {
        this.gateway = gateway;
    }

    @Override
    public boolean test(String site) {
        Set<String> groups = active;
        return groups == null || groups.contains(Router.groupOf(site));
    }

    void refresh() {
        if (asking) {
            return;
        }
        asking = true;
        gateway.get("/api/public/backends")
                .map(reply -> Stream.of(Json.parseReply(reply.ok(), Backend[].class))
                        .filter(Backend::active)
                        .map(Backend::routingGroup)
                        .collect(Collectors.toSet()))
                .onComplete(groups -> {
                    if (groups.failed() && !failing) {
                        LOG.warn(
                                "Cannot list the gateway's clusters: {}",
                                groups.cause().getMessage());
                    }
                    // A list that cannot be refreshed must not keep a cluster off for good.
                    active = groups.result();
                    failing = groups.failed();
                    asking = false;
                });
    }
}
