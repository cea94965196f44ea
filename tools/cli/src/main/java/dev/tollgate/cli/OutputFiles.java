package dev.tollgate.cli;

import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/** Checks a file that a command is to write, before the work starts. */
final class OutputFiles {
    private OutputFiles() {}

    /** A folder for work on that file: its own, where there is room. The temporary folder is often in memory. */
    static Path scratchFor(Path out) {
        Path folder = out.toAbsolutePath().getParent();
        return folder != null && (Files.notExists(out) || Files.isRegularFile(out, LinkOption.NOFOLLOW_LINKS))
                ? folder
                : Path.of(System.getProperty("java.io.tmpdir"));
    }

    /** How much a sort may hold before it uses the scratch folder. */
    static long sortBytes() {
        return Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 4);
    }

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
