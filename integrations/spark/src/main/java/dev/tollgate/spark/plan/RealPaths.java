package dev.tollgate.spark.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tollgate.files.HardLinks;
import java.io.File;
import java.net.URI;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.Path;

/** Where some folders lie once symbolic links are followed, as the driver sees them now. A path's text may name another folder. */
final class RealPaths {
    /** Each remembers its last search. */
    private static final Map<String, HardLinks> HARD_LINKS_BY_ROOT = new ConcurrentHashMap<>();

    private final Map<Folder, String> roots = new HashMap<>();

    RealPaths(List<Folder> folders) {
        folders.forEach(folder -> roots.put(folder, real(new Path(folder.path()))));
    }

    /** The innermost that holds the path, and those under it. */
    List<Folder> around(Path path) {
        String real = real(path);
        int innermost = roots.values().stream()
                .filter(real::startsWith)
                .mapToInt(String::length)
                .max()
                .orElse(0);
        return overlapping(real).stream()
                .filter(folder -> roots.getOrDefault(folder, "").length() >= innermost)
                .toList();
    }

    /** Of all that hold the path under any of its names, or lie under it. */
    Residency residency(Path path) {
        if (roots.isEmpty()) {
            return Residency.ANYWHERE;
        }
        List<Folder> named = overlapping(real(path));
        return new Residency(roots.keySet().stream()
                .filter(folder -> named.contains(folder) || mayHaveHardLink(folder, path))
                .toList());
    }

    private static boolean mayHaveHardLink(Folder folder, Path file) {
        return folder.path().startsWith("file:")
                && Folder.normal(file).startsWith("file:")
                && HARD_LINKS_BY_ROOT
                        .computeIfAbsent(folder.path(), root -> new HardLinks(local(new Path(root))))
                        .mayLeadTo(local(file));
    }

    /** By way of a URI, since Java refuses a string that the locale cannot encode. */
    private static java.nio.file.Path local(Path path) {
        return java.nio.file.Path.of(URI.create("file://"
                + URLEncoder.encode(new File(path.toUri().getPath()).getAbsolutePath(), UTF_8)
                        .replace("+", "%20")
                        .replace("%2F", "/")));
    }

    private List<Folder> overlapping(String real) {
        return roots.entrySet().stream()
                .filter(root ->
                        real.startsWith(root.getValue()) || root.getValue().startsWith(real))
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
