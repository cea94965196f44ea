package dev.tollgate.console;

import dev.tollgate.deploy.layout.ArchiveChoice;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a cluster's history is archived. Without them, it keeps the archive that it has. */
public final class ArchiveOptions {
    /**
     * With an archive, a replica keeps under 8 B of an old decision in place of 212 B, and a lost cell can be restored.
     * It is off by default, since it needs a store that only the operator can provide, and cannot be undone. Turn it on
     * for any cluster that is to run for months. See journal/archive.md.
     */
    @Option(
            names = "--archive",
            paramLabel = "URL",
            description =
                    "Where old history goes: s3://BUCKET/PREFIX?endpoint=URL&region=R, or file:///FOLDER that all replicas share.")
    private @Nullable String url;

    @Option(
            names = "--archive-credentials",
            paramLabel = "FILE",
            description = "The store's keys, as in ~/.aws/credentials.")
    private @Nullable Path credentials;

    @Option(
            names = "--archive-grace",
            paramLabel = "S",
            description =
                    "How long a cell goes on while it cannot reach the archive, and so how long 'cell restore' waits."
                            + " A cell keeps the value with which its archive began. Default: 86400.")
    private @Nullable Integer graceS;

    public @Nullable ArchiveChoice choice(Map<String, String> variables) throws IOException {
        if (url == null && (credentials != null || graceS != null)) {
            throw new InvalidInputException(
                    credentials != null ? "--archive-credentials" : "--archive-grace",
                    "needs the store's URL. Add --archive.");
        }
        ArchiveChoice store = url == null ? null : ArchiveChoice.of(url, credentials, variables);
        return store == null || graceS == null ? store : store.withGraceS(graceS);
    }
}
