package dev.tollgate.spark.settings;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Whether a token is for one tenant alone. The setting {@code tenant} does not prove that, so this asks the cluster. Until the
 * cluster has answered, the token counts as one for all tenants.
 */
final class TokenScope {
    static final Duration BETWEEN_TRIES = Duration.ofSeconds(10);

    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final int FORBIDDEN = 403;
    private static final Map<Holder, TokenScope> SCOPES = new ConcurrentHashMap<>();

    record Holder(List<URI> urls, Credentials credentials, String tenant) {}

    private final Holder holder;
    private final LongSupplier nanos;
    private long nextTryNanos;
    private @Nullable Boolean isOwn;

    TokenScope(Holder holder, LongSupplier nanos) {
        this.holder = holder;
        this.nanos = nanos;
        nextTryNanos = nanos.getAsLong();
    }

    static boolean isForAlone(String tenant, List<URI> urls, Credentials credentials) {
        return SCOPES.computeIfAbsent(
                        new Holder(urls, credentials, tenant), holder -> new TokenScope(holder, System::nanoTime))
                .isTenantsOwn();
    }

    synchronized boolean isTenantsOwn() {
        if (isOwn == null && nanos.getAsLong() - nextTryNanos >= 0) {
            try {
                isOwn = ask();
            } catch (IOException | RuntimeException fault) {
                LoggerFactory.getLogger(TokenScope.class)
                        .warn(
                                "Tollgate cannot tell whether the token is for {} alone, so users who log in are"
                                        + " kept from it: {}",
                                holder.tenant(),
                                fault.toString());
                nextTryNanos = nanos.getAsLong() + BETWEEN_TRIES.toNanos();
            }
        }
        return Boolean.TRUE.equals(isOwn);
    }

    /** An administrator's token is denied every ID, so the tenant's own must be allowed too. */
    private boolean ask() throws IOException {
        ClientOptions options = holder.credentials().clientOptions(holder.urls());
        try (TollgateClient client = TollgateClient.connect(options.withPatience(PATIENCE))) {
            return !mayRead(client, "not-" + holder.tenant()) && mayRead(client, holder.tenant());
        }
    }

    private static boolean mayRead(TollgateClient client, String tenant) {
        try {
            BlockingClient.await(client.get(tenant + ":token-check"));
            return true;
        } catch (TollgateException refusal) {
            if (refusal.status() != FORBIDDEN) {
                throw refusal;
            }
            return false;
        }
    }
}
