package dev.tollgate.replica.crash;

import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * A system call that changes what a crash would leave.
 *
 * @param target where a rename or a link leads, and otherwise the path again
 */
record Step(String call, Path path, Path target) {
    static Step parse(String line) {
        String[] fields = line.split("\t", -1);
        return new Step(fields[0], Path.of(fields[1]), Path.of(fields[2].isEmpty() ? fields[1] : fields[2]));
    }

    boolean isSync() {
        return call.equals("sync");
    }

    /** Whether it is in a folder within that one. */
    boolean isDeepIn(Path folder) {
        return Stream.of(path, target)
                .allMatch(one -> one.startsWith(folder) && one.getNameCount() > folder.getNameCount() + 1);
    }

    /** The same from run to run: it has no numbers. */
    String name(Path folder) {
        return call + " /"
                + folder.relativize(target)
                        .toString()
                        .replaceAll("[0-9a-f-]{36}", "GROUP")
                        .replaceAll("[0-9]+", "N");
    }
}
