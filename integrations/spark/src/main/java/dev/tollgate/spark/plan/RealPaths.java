package dev.tollgate.spark.plan;

import java.io.File;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.Path;

/** Where some folders lie once symbolic links are followed, as the driver sees them now. A path's text may name another folder. */
final class RealPaths {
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

    /** Of all that hold the path or lie under it. */
    Residency residency(Path path) {
        return roots.isEmpty() ? Residency.ANYWHERE : new Residency(overlapping(real(path)));
    }

    private List<Folder> overlapping(String real) {
        return roots.entrySet().stream()
                .filter(root ->
                        real.startsWith(root.getValue()) || root.getValue().startsWith(real))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static String real(Path path) {
        String normal = Folder.normal(path);
        return normal.startsWith("file:")
                ? "file:"
                        + Failable.get(new File(path.toUri().getPath())::getCanonicalPath)
                                .replaceFirst("/?$", "/")
                : normal;
    }
}
