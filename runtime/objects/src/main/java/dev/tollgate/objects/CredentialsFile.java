package dev.tollgate.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;

/**
 * The keys in a file's default profile, read for each request so that they can be rotated. The SDK's own provider would
 * also run programs and ask a metadata address, if the file said so.
 */
final class CredentialsFile implements AwsCredentialsProvider {
    private final Path file;

    CredentialsFile(Path file) {
        this.file = file;
        resolveCredentials();
    }

    @Override
    public AwsCredentials resolveCredentials() {
        Map<String, String> profile = defaultProfile();
        String id = profile.getOrDefault("aws_access_key_id", "");
        String secret = profile.getOrDefault("aws_secret_access_key", "");
        String token = profile.getOrDefault("aws_session_token", "");
        if (id.isEmpty() || secret.isEmpty()) {
            throw malformed();
        }
        return token.isEmpty()
                ? AwsBasicCredentials.create(id, secret)
                : AwsSessionCredentials.create(id, secret, token);
    }

    private Map<String, String> defaultProfile() {
        try {
            return ProfileFile.builder()
                    .type(ProfileFile.Type.CREDENTIALS)
                    .content(new ByteArrayInputStream(
                            Files.readString(file).replace("\uFEFF", "").getBytes(UTF_8)))
                    .build()
                    .profile("default")
                    .map(Profile::properties)
                    .orElse(Map.of());
        } catch (IOException unreadable) {
            throw new IllegalArgumentException(
                    "cannot read the credentials file " + file + ": " + unreadable, unreadable);
        } catch (IllegalArgumentException mayQuoteASecret) {
            throw malformed();
        }
    }

    private IllegalArgumentException malformed() {
        return new IllegalArgumentException(
                file + " needs the lines [default], aws_access_key_id = ID and aws_secret_access_key = SECRET");
    }
}
