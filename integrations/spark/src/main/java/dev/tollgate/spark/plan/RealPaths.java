package dev.tollgate.spark.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tollgate.files.HardLinks;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.Path;

/** Where some folders lie once symbolic links are followed, as the driver sees them now. A path's text may name another folder. */
final class RealPaths {
    /** Each remembers its last search. */
    private static final Map<String, HardLinks> HARD_LINKS_BY_ROOT = new ConcurrentHashMap<>();

    private static final Map<String, Root> ROOTS = new ConcurrentHashMap<>();

    private final Map<Folder, Root.Lookup> roots = new HashMap<>();

    RealPaths(List<Folder> folders) {
        folders.forEach(folder -> roots.put(folder, lookUp(folder.path())));
    }

    static Root.Lookup lookUp(String folder) {
        return ROOTS.computeIfAbsent(folder, path -> new Root(path, () -> real(new Path(path))))
                .lookUp();
    }

    /** The innermost that holds the path, and those under it. */
    List<Folder> around(Path path) {
        String real = real(path);
        int innermost = roots.values().stream()
                .map(Root.Lookup::path)
                .filter(real::startsWith)
                .mapToInt(String::length)
                .max()
                .orElse(0);
        return overlapping(real).stream()
                .filter(folder -> requireNonNull(roots.get(folder)).path().length() >= innermost)
                .toList();
    }

    /** Of all that hold the path under any of its names, or lie under it. */
    Residency residency(Path path) {
        if (roots.isEmpty()) {
            return Residency.ANYWHERE;
        }
        List<Folder> named = overlapping(real(path));
        boolean linked = hasOtherNames(path);
        return new Residency(roots.keySet().stream()
                .filter(folder -> named.contains(folder) || (linked && mayHaveHardLink(folder.path(), path)))
                .toList());
    }

    /** For a file that has other names. A folder that does not answer cannot be searched. */
    static boolean mayHaveHardLink(String folder, Path file) {
        return folder.startsWith("file:")
                && (lookUp(folder).isLate()
                        || HARD_LINKS_BY_ROOT
                                .computeIfAbsent(folder, root -> new HardLinks(local(new Path(root))))
                                .mayLeadTo(local(file)));
    }

    static boolean hasOtherNames(Path file) {
        try {
            return Folder.normal(file).startsWith("file:")
                    && (Integer) Files.getAttribute(local(file), "unix:nlink") > 1
                    && Files.isRegularFile(local(file));
        } catch (IOException missing) {
            return false;
        }
    }

    /** The symbolic and hard links at any depth, but for those that Spark's readers skip. */
    static List<Path> linksUnder(Path top) {
        List<Path> links = new ArrayList<>();
        Set<String> seen = new HashSet<>();
        Deque<Path> folders = new ArrayDeque<>(Folder.normal(top).startsWith("file:") ? List.of(top) : List.of());
        while (!folders.isEmpty()) {
            Path folder = folders.remove();
            String real = real(folder);
            File[] entries = seen.add(real)
                    ? new File(folder.toUri().getPath())
                            .listFiles(entry -> !entry.getName().matches("[._][^=]*"))
                    : null;
            for (File entry : entries == null ? new File[0] : entries) {
                Path path = new Path(entry.toURI());
                if (hasOtherNames(path) || !real(path).equals(real + entry.getName() + "/")) {
                    links.add(path);
                }
                if (entry.isDirectory()) {
                    folders.add(path);
                }
            }
        }
        return links;
    }

    /** By way of a URI, since Java refuses a string that the locale cannot encode. */
    static java.nio.file.Path local(Path path) {
        return java.nio.file.Path.of(URI.create("file://"
                + URLEncoder.encode(new File(path.toUri().getPath()).getAbsolutePath(), UTF_8)
                        .replace("+", "%20")
                        .replace("%2F", "/")));
    }

    private List<Folder> overlapping(String real) {
        return roots.entrySet().stream()
                .filter(root -> real.startsWith(root.getValue().path())
                        || root.getValue().path().startsWith(real))
                .map(Map.Entry::getKey)
                .toList();
    }

    static String real(Path path) {
        String normal = Folder.normal(path);
        return normal.startsWith("file:")
                ? "file:"
                        + Failable.get(new File(path.toUri().getPath())::getCanonicalPath)
                                .replaceFirst("/?$", "/")
                : normal;
    }
}
