package dev.tollgate.deploy.layout;

import dev.tollgate.formats.Documents;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.objects.S3Address;
import dev.tollgate.transport.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The archive that an operator has asked for. A kit or a local cluster keeps it in two files, so that the keys stand in no configuration.
 *
 * @param credentials the text of a credentials file, or null for a folder
 * @param graceS as in {@link NodeConfig.Archive}
 */
public record ArchiveChoice(
        String url, @Nullable String credentials, @Nullable Integer graceS) {
    /** It holds the {@link #setting}. */
    public static final String FILE = "archive.json";
    /** It lies beside each replica's configuration. */
    public static final String CREDENTIALS_FILE = "archive.credentials";

    private static final String FOLDER = "file://";

    public ArchiveChoice(String url, @Nullable String credentials) {
        this(url, credentials, null);
    }

    public ArchiveChoice withGraceS(int seconds) {
        NodeConfig.Archive.checkGrace("--archive-grace", seconds);
        return new ArchiveChoice(url, credentials, seconds);
    }

    /** An S3 URL with no options takes its endpoint and region from AWS's variables, and likewise the keys if no file is given. */
    public static ArchiveChoice of(String url, @Nullable Path credentialsFile, Map<String, String> variables)
            throws IOException {
        if (url.startsWith(FOLDER + "/") && credentialsFile == null) {
            return new ArchiveChoice(url, null);
        }
        if (!url.startsWith("s3://")) {
            throw new InvalidInputException(
                    "--archive",
                    "must be s3://BUCKET/PREFIX?endpoint=URL&region=REGION, or file:///FOLDER with no credentials.");
        }
        String endpoint = variables.getOrDefault("AWS_ENDPOINT_URL_S3", variables.getOrDefault("AWS_ENDPOINT_URL", ""));
        String region = variables.getOrDefault("AWS_REGION", variables.getOrDefault("AWS_DEFAULT_REGION", ""));
        String whole = url.contains("?") ? url : url + "?endpoint=" + endpoint + "&region=" + region;
        try {
            S3Address.parse(whole);
            if (credentialsFile != null) {
                ObjectStore.open(whole, credentialsFile).close();
            }
        } catch (IllegalArgumentException wrong) {
            throw new InvalidInputException("--archive", "cannot be used: " + wrong.getMessage() + ".");
        }
        return new ArchiveChoice(
                whole, credentialsFile == null ? credentialsIn(variables) : Files.readString(credentialsFile));
    }

    private static String credentialsIn(Map<String, String> variables) {
        if (Stream.of("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")
                .anyMatch(name -> variables.getOrDefault(name, "").isBlank())) {
            throw new InvalidInputException(
                    "--archive-credentials", "is missing. An S3 archive needs a file such as ~/.aws/credentials.");
        }
        return Stream.of("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN")
                .filter(variables::containsKey)
                .map(name -> name.toLowerCase(Locale.ROOT) + " = " + variables.get(name) + "\n")
                .collect(Collectors.joining("", "[default]\n", ""));
    }

    /** What the kit or cluster in that folder has. */
    public static NodeConfig.@Nullable Archive settingIn(Path folder) throws IOException {
        Path file = folder.resolve(FILE);
        return Files.exists(file) ? Documents.read(file, NodeConfig.Archive.class) : null;
    }

    public static NodeConfig giveTo(NodeConfig node, NodeConfig.@Nullable Archive setting) {
        return node.role() == NodeConfig.Role.REPLICA ? node.withArchive(setting) : node;
    }

    public NodeConfig.Archive setting() {
        return new NodeConfig.Archive(url, credentials == null ? null : CREDENTIALS_FILE, graceS);
    }

    public Optional<Path> folder() {
        return url.startsWith(FOLDER) ? Optional.of(Path.of(url.substring(FOLDER.length()))) : Optional.empty();
    }

    @Override
    public String toString() {
        return url;
    }
}
