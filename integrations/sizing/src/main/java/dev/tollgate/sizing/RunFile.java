package dev.tollgate.sizing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tollgate.sizing.Sizes.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs on disk, one a line. Several processes may append. They can be learned again, so no fault here stops a query. */
final class RunFile {
    private static final Logger LOG = LoggerFactory.getLogger(RunFile.class);
    private static final Pattern WHOLE_LINE = Pattern.compile("[0-9a-f-]{36}( \\d+\\.\\d+(E-?\\d+)?){4};");

    private final Path path;
    private long lines;

    RunFile(Path path) {
        this.path = path;
    }

    void read(Consumer<Run> each) {
        try (Stream<String> all = Files.lines(path, ISO_8859_1)) {
            all.filter(WHOLE_LINE.asMatchPredicate()).forEach(line -> {
                String[] words = line.split("[ ;]", -1);
                lines++;
                each.accept(new Run(
                        words[0],
                        Double.parseDouble(words[1]),
                        new Usage(
                                Double.parseDouble(words[2]),
                                Double.parseDouble(words[3]),
                                Double.parseDouble(words[4]))));
            });
        } catch (NoSuchFileException none) {
            LOG.info("No sizes have been learned yet. They will be kept in {}", path);
        } catch (IOException | UncheckedIOException fault) {
            warn(fault);
        }
    }

    /** Returns how many lines the file has, as far as this process knows. */
    long append(Run run) {
        try {
            Files.writeString(path, line(run), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException fault) {
            warn(fault);
        }
        return ++lines;
    }

    /** Rewrites it once most of its lines are forgotten ones. */
    void compact(List<Run> kept) {
        if (lines <= 2L * kept.size()) {
            return;
        }
        lines = kept.size();
        try {
            Path fresh = path.resolveSibling(path.getFileName() + "." + UUID.randomUUID());
            Files.writeString(fresh, kept.stream().map(RunFile::line).collect(Collectors.joining()));
            Files.move(fresh, path, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException fault) {
            warn(fault);
        }
    }

    private static String line(Run run) {
        Usage used = run.used();
        return run.shape() + " " + run.inputGb() + " " + used.coreS() + " " + used.seconds() + " " + used.movedGb()
                + ";\n";
    }

    private void warn(Exception fault) {
        LOG.warn("Cannot use the learned sizes in {}: {}", path, fault.toString());
    }
}
