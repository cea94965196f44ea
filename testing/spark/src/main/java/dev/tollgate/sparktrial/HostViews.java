package dev.tollgate.sparktrial;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * On one machine every process sees every file, and Spark does not start where it could read a folder that is forbidden at its site.
 * So each process of an application gets mounts of its own, as its host would have. They cover what exists when it starts.
 */
record HostViews(Processes processes, Map<String, String> settings) {
    private static final String UNSHARE = "unshare --map-current-user --keep-caps --mount";

    private static final String HIDE = """
            hide() { [ ! -d "$1" ] || mount -t tmpfs -o ro none "$1"; }
            """;

    /** It covers each file with a closed one of the same size and time. */
    private static final String LIST_ONLY = """
            list_only() {
              [ -d "$1" ] || return 0
              find "$1" -type f | while read -r file; do
                cover=$(mktemp "$0.XXXXXX")
                truncate -r "$file" "$cover"; touch -r "$file" "$cover"; chmod 0 "$cover"
                mount --bind "$cover" "$file"
              done
            }
            """;

    /** Root would open a closed file. */
    private static final String NO_OVERRIDE =
            "setpriv --bounding-set=-dac_override,-dac_read_search --inh-caps=-all --ambient-caps=-all";

    /** The words that come before its command. */
    List<String> ofDriver(String name) throws IOException {
        String steps = forbiddenAt(Lake.HOME).stream()
                .map(key -> (Boolean.parseBoolean(settings.get(key + ".aggregatesMayLeave")) ? "list_only" : "hide")
                        + " '" + settings.get(key + ".path") + "'\n")
                .collect(Collectors.joining());
        return steps.isEmpty()
                ? List.of()
                : List.of(script(name + "-view", HIDE + LIST_ONLY + steps + "exec " + NO_OVERRIDE + " \"$@\"")
                        .toString());
    }

    /** A worker starts its executors with the Java that the application names. */
    Map<String, String> ofExecutors(String name, Function<String, String> hostOf) throws IOException {
        String steps = Lake.SITES.stream()
                .flatMap(site -> forbiddenAt(site).stream()
                        .map(key -> "[ \"$SPARK_LOCAL_IP\" != %s ] || hide '%s'\n"
                                .formatted(hostOf.apply(site), settings.get(key + ".path"))))
                .collect(Collectors.joining());
        if (steps.isEmpty()) {
            return Map.of();
        }
        Path java = script(
                name + "-java/bin/java",
                HIDE + steps + "exec '" + System.getProperty("java.home") + "/bin/java' \"$@\"");
        return Map.of(
                "spark.executorEnv.JAVA_HOME", java.getParent().getParent().toString());
    }

    /** The settings' prefix for each local folder. In shadow mode, plain Spark reads them anywhere. */
    private List<String> forbiddenAt(String site) {
        return settings.keySet().stream()
                .filter(key -> key.endsWith(".allowedSites")
                        && !List.of(settings.get(key).split(",")).contains(site))
                .map(key -> key.replace(".allowedSites", ""))
                .filter(key -> settings.get(key + ".path").startsWith("/"))
                .filter(key -> !"shadow".equals(settings.get("spark.tollgate.mode")))
                .toList();
    }

    private Path script(String name, String body) throws IOException {
        Path file = processes.folder.resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, "#!/usr/bin/env -S " + UNSHARE + " sh -e\n" + body + "\n");
        return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
    }
}
