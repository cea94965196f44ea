package dev.tollgate.client;

import dev.tollgate.model.Home;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Remembers how each site's new IDs should end. A busy client asks again in the background, and never waits for that. */
final class Homes {
    private static final long ASK_AGAIN_US = 2_000_000;

    /** An older answer is not used while the next is on its way. */
    private static final long USABLE_US = 10_000_000;

    private record Asked(long atUs, CompletableFuture<String> suffix, CompletableFuture<String> meanwhile) {}

    private final Map<String, Asked> bySite = new ConcurrentHashMap<>();
    private final LongSupplier clockUs;
    private final Function<String, CompletableFuture<Home>> get;

    /** The function reads a path. */
    Homes(LongSupplier clockUs, Function<String, CompletableFuture<Home>> get) {
        this.clockUs = clockUs;
        this.get = get;
    }

    CompletableFuture<String> suffixOf(String site) {
        long now = clockUs.getAsLong();
        Asked asked = bySite.compute(site, (same, last) -> {
            if (last != null && (!last.suffix.isDone() || now - last.atUs < ASK_AGAIN_US)) {
                return last;
            }
            CompletableFuture<String> suffix = ask(site);
            return new Asked(now, suffix, last != null && now - last.atUs < USABLE_US ? last.suffix : suffix);
        });
        // A caller that is interrupted cancels its future, and others share this one.
        return (asked.suffix.isDone() ? asked.suffix : asked.meanwhile).copy();
    }

    /** Without an answer, as from the first release, the site's own home is the best guess. The submit says what is wrong. */
    private CompletableFuture<String> ask(String site) {
        return get.apply("/v1/home?site=" + URLEncoder.encode(site, StandardCharsets.UTF_8))
                .handle((home, fault) -> fault == null ? home.suffix() : "@" + site);
    }
}
