package dev.tollgate.client;

import dev.tollgate.model.Exchange;
import dev.tollgate.model.InvalidInputException;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How a client reaches the cluster.
 *
 * @param urls nodes in order of preference, the nearest first
 * @param tokenFile where the token came from, which is read again every second
 * @param authority a PEM file of the authorities to trust, which is read again every second; null for the JDK's own
 * @param patience how long a call is retried, beyond the time that its query waits for room
 * @param recorder is told of every request about an ID and of its reply, on the client's thread
 * @param retryBusy false: a submit that gets 429 at its first attempt fails with that status
 * @param followSpeeds the program keeps its work to {@link Reservation#speed}. If not, its queries reserve in full.
 *     With it, more of them end on time. It is off since a program that ignores speeds would use cores that are not its
 *     own. Turn it on once the program obeys them. See journal/holders-and-speeds.md.
 * @param cancelStopped false: a query that is preempted or gives up is only lost. It keeps its memory and GPUs until the
 *     caller cancels it, which suits work that is slow to stop.
 */
public record ClientOptions(
        List<URI> urls,
        @Nullable String token,
        @Nullable Path tokenFile,
        @Nullable Path authority,
        Duration patience,
        Consumer<Exchange> recorder,
        Batching batching,
        boolean retryBusy,
        boolean followSpeeds,
        boolean cancelStopped) {
    /** The cure for a malformed address. */
    public static final String URL_FORM =
            "Write it as https://HOST:PORT, or http://127.0.0.1:PORT for a local cluster.";

    /** When calls about IDs share a request. */
    public enum Batching {
        /** Only while many are in flight. */
        ADAPTIVE,
        /** Calls gather for a few milliseconds, which costs both sides the least at high rates. */
        ALWAYS,
        NEVER
    }

    public ClientOptions {
        urls = List.copyOf(urls);
        if (urls.isEmpty()) {
            throw new InvalidInputException("url", "is required. Give the address of at least one node.");
        }
        if (token != null && !token.matches("[!-~]+")) {
            throw new InvalidInputException("token", "must be printable ASCII with no spaces.");
        }
        for (URI url : urls) {
            check(url, token != null || tokenFile != null);
        }
    }

    public static ClientOptions of(List<URI> urls) {
        return new ClientOptions(
                urls, null, null, null, Duration.ofSeconds(60), exchange -> {}, Batching.ADAPTIVE, true, false, true);
    }

    public static ClientOptions of(String url) {
        return of(List.of(URI.create(url)));
    }

    public ClientOptions withUrls(List<URI> other) {
        return new ClientOptions(
                other,
                token,
                tokenFile,
                authority,
                patience,
                recorder,
                batching,
                retryBusy,
                followSpeeds,
                cancelStopped);
    }

    public ClientOptions withToken(@Nullable String other) {
        return new ClientOptions(
                urls, other, null, authority, patience, recorder, batching, retryBusy, followSpeeds, cancelStopped);
    }

    /** The token is that in the file, and follows it. A blank file holds none. */
    public ClientOptions withTokenFile(Path file) throws IOException {
        String text = Files.readString(file).replace("\uFEFF", "").strip();
        return new ClientOptions(
                urls,
                text.isEmpty() ? null : text,
                file,
                authority,
                patience,
                recorder,
                batching,
                retryBusy,
                followSpeeds,
                cancelStopped);
    }

    public ClientOptions withAuthority(@Nullable Path other) {
        return new ClientOptions(
                urls, token, tokenFile, other, patience, recorder, batching, retryBusy, followSpeeds, cancelStopped);
    }

    public ClientOptions withPatience(Duration other) {
        return new ClientOptions(
                urls, token, tokenFile, authority, other, recorder, batching, retryBusy, followSpeeds, cancelStopped);
    }

    public ClientOptions withRecorder(Consumer<Exchange> other) {
        return new ClientOptions(
                urls, token, tokenFile, authority, patience, other, batching, retryBusy, followSpeeds, cancelStopped);
    }

    public ClientOptions withBatching(Batching other) {
        return new ClientOptions(
                urls, token, tokenFile, authority, patience, recorder, other, retryBusy, followSpeeds, cancelStopped);
    }

    public ClientOptions withRetryBusy(boolean other) {
        return new ClientOptions(
                urls, token, tokenFile, authority, patience, recorder, batching, other, followSpeeds, cancelStopped);
    }

    public ClientOptions withFollowSpeeds(boolean other) {
        return new ClientOptions(
                urls, token, tokenFile, authority, patience, recorder, batching, retryBusy, other, cancelStopped);
    }

    public ClientOptions withCancelStopped(boolean other) {
        return new ClientOptions(
                urls, token, tokenFile, authority, patience, recorder, batching, retryBusy, followSpeeds, other);
    }

    /** Leaves the token out, so that it reaches no log. */
    @Override
    public String toString() {
        return "ClientOptions" + urls;
    }

    private static void check(URI url, boolean withToken) {
        boolean plain = "http".equals(url.getScheme());
        if (!(plain || "https".equals(url.getScheme())) || url.getHost() == null || url.getUserInfo() != null) {
            throw new InvalidInputException("url", "is not a node's address. " + URL_FORM);
        }
        if (plain && withToken && !isLoopback(url.getHost())) {
            throw new InvalidInputException("url", url + " would send the token unencrypted. Use https.");
        }
    }

    private static boolean isLoopback(String host) {
        var address = NetUtil.createInetAddressFromIpAddressString(host);
        return address == null ? host.equals("localhost") : address.isLoopbackAddress();
    }
}
