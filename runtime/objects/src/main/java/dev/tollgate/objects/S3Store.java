package dev.tollgate.objects;

import dev.tollgate.objects.StoreException.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.IoUtils;

/** A prefix of an S3 bucket. A version is an ETag without its quotes. */
final class S3Store implements ObjectStore {
    /** As many as a relay has reads. They are opened on demand. */
    private static final int CONNECTIONS = 2048;

    /** Amazon answers some sound requests with 500 or 503, and expects them again. */
    private static final int ATTEMPTS = 4;

    private static final long SLOWEST_UPLOAD_BYTES_PER_SECOND = 1 << 20;

    private final S3Address address;
    private final Duration timeout;
    private final SdkHttpClient http;
    private final S3Client client;

    /** It never retries, since the second try of a conditional write would take the first for another writer's. */
    private final S3Client writer;

    S3Store(S3Address address, CredentialsFile credentials, Duration timeout) {
        this.address = address;
        this.timeout = timeout;
        http = Apache5HttpClient.builder()
                .maxConnections(CONNECTIONS)
                .connectionTimeout(timeout)
                .socketTimeout(timeout)
                .build();
        client = newClient(
                credentials,
                AwsRetryStrategy.standardRetryStrategy().toBuilder()
                        .maxAttempts(ATTEMPTS)
                        .build());
        writer = newClient(credentials, AwsRetryStrategy.doNotRetry());
    }

    private S3Client newClient(CredentialsFile credentials, RetryStrategy retries) {
        return S3Client.builder()
                .endpointOverride(address.endpoint())
                .region(Region.of(address.region()))
                .credentialsProvider(credentials)
                // Otherwise the environment could choose the mode that asks a metadata address.
                .defaultsMode(DefaultsMode.STANDARD)
                // The environment could also ask for these, which the SDK refuses beside a given endpoint.
                .fipsEnabled(false)
                .dualstackEnabled(false)
                .forcePathStyle(true)
                // Not every maker's store understands chunks with trailing checksums.
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .httpClient(http)
                .overrideConfiguration(all -> all.apiCallTimeout(timeout)
                        .retryStrategy(retries)
                        .defaultProfileFile(ProfileFile.aggregator().build()))
                .build();
    }

    @Override
    public String putIfAbsent(String key, Payload payload) throws StoreException {
        return put(key, PutObjectRequest.builder().ifNoneMatch("*"), payload);
    }

    @Override
    public String putIfMatch(String key, String version, Payload payload) throws StoreException {
        try {
            return put(key, PutObjectRequest.builder().ifMatch(etag(version)), payload);
        } catch (StoreException failure) {
            throw failure.kind() == Kind.MISSING ? changed(key) : failure;
        }
    }

    private String put(String key, PutObjectRequest.Builder request, Payload payload) throws StoreException {
        Duration limit = timeout.plusSeconds(payload.length / SLOWEST_UPLOAD_BYTES_PER_SECOND);
        request.bucket(address.bucket())
                .key(inBucket(key))
                .contentMD5(payload.md5)
                .overrideConfiguration(one -> one.apiCallTimeout(limit));
        // The SDK may open the payload twice, and leaves closing it to its caller.
        List<InputStream> opened = new ArrayList<>();
        try {
            RequestBody body = RequestBody.fromContentProvider(
                    () -> open(payload, opened), payload.length, "application/octet-stream");
            return version(
                    call(key, () -> writer.putObject(request.build(), body)).eTag());
        } finally {
            opened.forEach(stream -> IoUtils.closeQuietlyV2(stream, null));
        }
    }

    private static InputStream open(Payload payload, List<InputStream> opened) {
        try {
            InputStream stream = payload.source.open();
            opened.add(stream);
            return stream;
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    @Override
    public ObjectInfo head(String key) throws StoreException {
        String inBucket = inBucket(key);
        try {
            HeadObjectResponse head = call(
                    key,
                    () -> client.headObject(ask -> ask.bucket(address.bucket()).key(inBucket)));
            return new ObjectInfo(key, head.contentLength(), version(head.eTag()), head.lastModified());
        } catch (StoreException failure) {
            if (failure.kind() == Kind.MISSING) {
                // The answer to a HEAD has no body to say that it is the bucket that is missing. A listing says so.
                list(key + "/", null, 1);
            }
            throw failure;
        }
    }

    /** Replication keeps an object's ETag, date and version ID, so only the address differs. */
    @Override
    public String placeOf(String key) {
        return toString();
    }

    @Override
    public InputStream stream(String key, String version, long offset, long length) throws StoreException {
        if (length == 0) { // HTTP has no empty range.
            if (!head(key).version().equals(version)) {
                throw changed(key);
            }
            return InputStream.nullInputStream();
        }
        try {
            return range(key, version, offset, length);
        } catch (StoreException failure) {
            if (failure.kind() == Kind.CHANGED) {
                head(key); // Some stores also fail the condition of an object that is missing.
            }
            throw failure;
        }
    }

    private InputStream range(String key, String version, long offset, long length) throws StoreException {
        String inBucket = inBucket(key);
        String range = offset + "-" + (offset + length - 1);
        ResponseInputStream<GetObjectResponse> body = call(
                key,
                () -> client.getObject(ask -> ask.bucket(address.bucket())
                        .key(inBucket)
                        .ifMatch(etag(version))
                        .range("bytes=" + range)));
        // A store or a proxy that ignores a header must not give other bytes than were asked for.
        GetObjectResponse answer = body.response();
        if (answer.eTag() == null || !version(answer.eTag()).equals(version)) {
            body.abort();
            throw changed(key);
        }
        boolean asAsked = answer.contentRange() == null
                ? offset == 0 && Long.valueOf(length).equals(answer.contentLength())
                : answer.contentRange().startsWith("bytes " + range + "/");
        if (!asAsked) {
            body.abort();
            throw new StoreException(Kind.REFUSED, name(key) + " did not give bytes " + range);
        }
        return new ExactStream(body, length, body::abort, name(key));
    }

    @Override
    public Page list(String prefix, @Nullable String page, int limit) throws StoreException {
        String folder = Keys.checkedPrefix(prefix).substring(0, prefix.lastIndexOf('/') + 1);
        if (page == null && !folder.equals(prefix)) {
            Page only = listUnder(prefix, prefix, null, limit);
            if (only.next() == null) {
                return only;
            }
        }
        // SeaweedFS 4.18 drops keys from the later pages of a prefix that ends inside a name, so those come from the
        // folder's.
        return listUnder(folder, prefix, page, limit);
    }

    private Page listUnder(String asked, String prefix, @Nullable String page, int limit) throws StoreException {
        String inBucket = address.prefix() + asked;
        ListObjectsV2Response listing = call(
                prefix,
                () -> client.listObjectsV2(ask -> ask.bucket(address.bucket())
                        .prefix(inBucket)
                        .continuationToken(page)
                        .maxKeys(limit)));
        return new Page(
                listing.contents().stream()
                        .filter(object -> !object.key().endsWith("/")) // Other programs mark folders so.
                        .map(object -> new ObjectInfo(
                                object.key().substring(address.prefix().length()),
                                object.size(),
                                version(object.eTag()),
                                object.lastModified()))
                        .filter(object -> object.key().startsWith(prefix))
                        .toList(),
                Boolean.TRUE.equals(listing.isTruncated()) ? listing.nextContinuationToken() : null);
    }

    @Override
    public void delete(String key) throws StoreException {
        String inBucket = inBucket(key);
        call(key, () -> client.deleteObject(ask -> ask.bucket(address.bucket()).key(inBucket)));
    }

    @Override
    public void close() {
        client.close();
        writer.close();
        http.close();
    }

    @Override
    public String toString() {
        return name("");
    }

    private <T> T call(String key, Supplier<T> request) throws StoreException {
        try {
            return request.get();
        } catch (S3Exception answer) {
            String code = answer.awsErrorDetails() == null
                    ? null
                    : answer.awsErrorDetails().errorCode();
            throw new StoreException(
                    kind(answer.statusCode(), code),
                    name(key) + " answered " + answer.statusCode() + (code == null ? "" : " " + code),
                    answer);
        } catch (SdkException | UncheckedIOException failure) {
            throw new StoreException(Kind.UNREACHABLE, name(key) + " did not answer: " + failure.getMessage(), failure);
        } catch (IllegalArgumentException badCredentials) {
            throw new StoreException(Kind.REFUSED, name(key) + ": " + badCredentials.getMessage(), badCredentials);
        }
    }

    private static Kind kind(int status, @Nullable String code) {
        return switch (status) {
            case 404 -> "NoSuchBucket".equals(code) ? Kind.REFUSED : Kind.MISSING;
            case 412 -> Kind.CHANGED;
            // 409 is for conditional writes that overlap, of which neither need have won.
            case 408, 409, 429 -> Kind.UNREACHABLE;
            case 501 -> Kind.REFUSED;
            default -> status >= 500 || "RequestTimeout".equals(code) ? Kind.UNREACHABLE : Kind.REFUSED;
        };
    }

    private StoreException changed(String key) {
        return new StoreException(Kind.CHANGED, name(key) + " no longer has that version");
    }

    private String inBucket(String key) {
        return address.prefix() + Keys.checked(key);
    }

    private String name(String key) {
        return address + key + " at " + address.endpoint();
    }

    private static String etag(String version) {
        return '"' + version + '"';
    }

    private static String version(String etag) {
        return etag.replace("\"", "");
    }
}
