package dev.tollgate.trino;

import dev.tollgate.trino.plugin.Handshake;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether a cluster enforces the rules of today's catalog, for its own site. Only the cluster's own word shows that. */
final class RulesCheck {
    /** Statements share an answer for this long, which is less than a coordinator takes to restart without its rules. */
    private static final Duration KEPT = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(RulesCheck.class);

    private final String site;
    private final Coordinator coordinator;
    private final LongSupplier nanos;
    private final AtomicReference<String> logged = new AtomicReference<>("not asked yet");
    private @Nullable CompletableFuture<String> answer;
    private long askedNanos;

    RulesCheck(String site, Coordinator coordinator, LongSupplier nanos) {
        this.site = site;
        this.coordinator = coordinator;
        this.nanos = nanos;
    }

    /** Fails with a {@link RoutingRefusal} unless it does, or the catalog restricts nothing. */
    CompletableFuture<?> require(Residency residency) {
        if (!residency.anyRule()) {
            return CompletableFuture.completedFuture(true);
        }
        return recentAnswer().thenAccept(said -> {
            String fault = faultIn(said, residency);
            log(fault, said);
            if (!fault.isEmpty()) {
                throw new RoutingRefusal(fault + ". Ask the platform team to install what tollgate trino-rules writes");
            }
        });
    }

    private synchronized CompletableFuture<String> recentAnswer() {
        long nowNanos = nanos.getAsLong();
        if (answer == null || nowNanos - askedNanos >= KEPT.toNanos()) {
            askedNanos = nowNanos;
            answer = coordinator.rulesInForce();
        }
        return answer;
    }

    /** Empty if there is none. */
    private String faultIn(String said, Residency residency) {
        if (said.endsWith(Handshake.DENIAL + Handshake.answer(site, residency.digest()))) {
            return "";
        }
        return said.contains(Handshake.DENIAL)
                ? "its rules for allowed_sites are not those of this site and the router's catalog"
                : "it does not show that it enforces allowed_sites";
    }

    private void log(String fault, String said) {
        if (logged.getAndSet(fault).equals(fault)) {
            return;
        }
        if (fault.isEmpty()) {
            LOG.info("The cluster at {} enforces the catalog's allowed_sites", site);
        } else {
            LOG.warn("Sending no statement to {}: {}. Trino says: {}", site, fault, said);
        }
    }
}
