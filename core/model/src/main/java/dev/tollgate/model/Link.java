package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import org.jspecify.annotations.Nullable;

/** A full-duplex link. Each direction is a resource of its own, with the whole {@code gbps}. */
public record Link(String a, String b, double gbps, double usdPerGb, double usdPerGbBack, double rttMs) {
    public Link {
        Require.name("a", a);
        Require.name("b", b);
        if (a.equals(b)) {
            throw new InvalidInputException("b", "is the same site as a. A link joins two different sites.");
        }
        gbps = Require.between("gbps", gbps, 0, 1e6);
        usdPerGb = Require.between("usd_per_gb", usdPerGb, 0, 1e6);
        usdPerGbBack = Require.between("usd_per_gb_back", usdPerGbBack, 0, 1e6);
        rttMs = Require.between("rtt_ms", rttMs, 0, 1000);
    }

    public Link(String a, String b, double gbps, double usdPerGb, double rttMs) {
        this(a, b, gbps, usdPerGb, usdPerGb, rttMs);
    }

    @JsonCreator
    static Link withDefaults(
            @Nullable String a,
            @Nullable String b,
            @Nullable Double gbps,
            @Nullable Double usdPerGb,
            @Nullable Double usdPerGbBack,
            @Nullable Double rttMs) {
        double price = Require.present("usd_per_gb", usdPerGb);
        return new Link(
                Require.present("a", a),
                Require.present("b", b),
                Require.present("gbps", gbps),
                price,
                requireNonNullElse(usdPerGbBack, price),
                Require.present("rtt_ms", rttMs));
    }

    public long kbps() {
        return Math.round(gbps * 1e6);
    }
}
