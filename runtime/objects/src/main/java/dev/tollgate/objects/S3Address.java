package dev.tollgate.objects;

import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A prefix of a bucket, and the store that has it. Nothing has a default, so no request goes to a host that nobody named.
 *
 * @param prefix empty, or ending in a slash
 */
public record S3Address(String bucket, String prefix, URI endpoint, String region) {
    private static final Pattern URL = Pattern.compile("s3://([a-z0-9][a-z0-9.-]+[a-z0-9])(?:/([^?]*?))?/?\\?(.*)");
    private static final Pattern ENDPOINT = Pattern.compile("https?://[^/@?#\\s]+/?");

    /** An error does not repeat the URL, in which somebody may have put a secret. */
    public static S3Address parse(String url) {
        Matcher parts = URL.matcher(url);
        require(parts.matches());
        Map<String, String> options = new HashMap<>();
        for (String option : parts.group(3).split("&", -1)) {
            String[] pair = option.split("=", 2);
            require(pair.length == 2 && options.put(pair[0], pair[1]) == null);
        }
        String endpoint = options.getOrDefault("endpoint", "");
        String region = options.getOrDefault("region", "");
        require(options.size() == 2 && ENDPOINT.matcher(endpoint).matches() && region.matches("[A-Za-z0-9-]+"));
        String prefix = parts.group(2);
        return new S3Address(
                parts.group(1),
                prefix == null || prefix.isEmpty() ? "" : Keys.checked(prefix) + "/",
                URI.create(endpoint.replaceFirst("/$", "")),
                region);
    }

    private static void require(boolean right) {
        if (!right) {
            throw new IllegalArgumentException(
                    "write an object store's URL as s3://BUCKET/PREFIX?endpoint=https://HOST&region=REGION");
        }
    }

    @Override
    public String toString() {
        return "s3://" + bucket + "/" + prefix;
    }
}
