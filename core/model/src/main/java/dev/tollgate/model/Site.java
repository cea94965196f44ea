package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A data center.
 *
 * @param resources the totals of its {@link NamedResources}. It has none of one that it does not name.
 */
public record Site(
        String name,
        String region,
        int servers,
        int coresPerServer,
        State state,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Double> resources) {
    /** Whether new work may use the site. Running work is never disturbed. */
    public enum State {
        @JsonProperty("active")
        ACTIVE,
        /** Takes no new work, but its copies can be read and its links carry traffic. */
        @JsonProperty("draining")
        DRAINING,
        /** Takes no part in new placements. Its name stays, so that old IDs keep their home. */
        @JsonProperty("retired")
        RETIRED
    }

    public Site {
        Require.name("name", name);
        Require.name("region", region);
        Require.between("servers", servers, 0, 10_000_000);
        Require.between("cores_per_server", coresPerServer, 0, 100_000);
        resources = NamedResources.checked("resources", resources, NamedResources.MOST_OFFERED);
    }

    /** With no named resources. */
    public Site(String name, String region, int servers, int coresPerServer, State state) {
        this(name, region, servers, coresPerServer, state, Map.of());
    }

    public Site(String name, String region, int servers, int coresPerServer) {
        this(name, region, servers, coresPerServer, State.ACTIVE);
    }

    @JsonCreator
    static Site withDefaults(
            @Nullable String name,
            @Nullable String region,
            @Nullable Integer servers,
            @Nullable Integer coresPerServer,
            @Nullable State state,
            @Nullable Map<String, Double> resources) {
        return new Site(
                Require.present("name", name),
                Require.present("region", region),
                Require.present("servers", servers),
                Require.present("cores_per_server", coresPerServer),
                requireNonNullElse(state, State.ACTIVE),
                requireNonNullElse(resources, Map.of()));
    }

    /** The compute that new work may use. */
    public long millicores() {
        return state == State.ACTIVE ? 1000L * servers * coresPerServer : 0;
    }

    /** The thousandths of a named resource that it has, whether or not new work may use them. */
    public long thousandthsOf(String resource) {
        return NamedResources.thousandthsOffered(resources.getOrDefault(resource, 0.0));
    }

    /** The part of {@link #thousandthsOf} that goes with so many of its millicores, since its servers are taken to be alike. */
    public long thousandthsWith(String resource, long millicores) {
        long all = 1000L * servers * coresPerServer;
        return millicores >= all
                ? thousandthsOf(resource)
                : (long) ((double) thousandthsOf(resource) * (double) millicores / (double) all + 1e-6);
    }

    public Site withResources(Map<String, Double> other) {
        return new Site(name, region, servers, coresPerServer, state, other);
    }

    public Site withState(State other) {
        return new Site(name, region, servers, coresPerServer, other, resources);
    }
}
