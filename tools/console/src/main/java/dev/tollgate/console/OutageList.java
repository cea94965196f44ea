package dev.tollgate.console;

import dev.tollgate.audit.Outage;
import dev.tollgate.formats.Documents;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that names the faults which a tester caused. */
public final class OutageList {
    @Option(
            names = "--outages",
            paramLabel = "FILE",
            description = "The sites and links that were down, and when. It is read once the traffic has ended.")
    @Nullable
    Path file;

    public List<Outage> read() {
        try {
            return file == null ? List.of() : List.of(Documents.read(file, Outage[].class));
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }
}
