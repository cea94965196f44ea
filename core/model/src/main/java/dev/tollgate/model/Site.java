package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/** A data center. */
public record Site(String name, String region, int servers, int coresPerServer, State state) {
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
            @Nullable State state) {
        return new Site(
                Require.present("name", name),
                Require.present("region", region),
                Require.present("servers", servers),
                Require.present("cores_per_server", coresPerServer),
                requireNonNullElse(state, State.ACTIVE));
    }

    /** The compute that new work may use. */
    public long millicores() {
        return state == State.ACTIVE ? 1000L * servers * coresPerServer : 0;
    }
}
