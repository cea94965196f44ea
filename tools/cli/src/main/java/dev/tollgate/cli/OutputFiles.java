package dev.tollgate.cli;

import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/** Checks a file that a command is to write, before the work starts. */
final class OutputFiles {
    private OutputFiles() {}

    /** Refuses to overwrite one of the command's other files, or to write into a folder that is not there. */
    static void checkApart(String option, Path out, List<Path> others) throws IOException {
        Path folder = out.toAbsolutePath().getParent();
        if (folder != null && !Files.isDirectory(folder)) {
            throw new NoSuchFileException(folder.toString());
        }
        for (Path other : others) {
            if (out.equals(other) || (Files.exists(out) && Files.exists(other) && Files.isSameFile(out, other))) {
                throw new InvalidInputException(option, "would overwrite " + other + ". Name another file.");
            }
        }
    }
}
