package dev.tollgate.files;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a file has another name in one restricted folder. A file knows only how many names it has, so for one with
 * several, the folder is searched. Where the search cannot see all of it, the answer is yes.
 */
public final class HardLinks {
    private static final long LONGEST_SEARCH_MS = 5000;

    /** A new name changes a file's stamps, but a move of the folder above it does not. So no search is trusted for long. */
    private static final long TRUSTED_MS = 30_000;

    /** A file's clock may move in whole seconds. */
    private static final long STAMP_MARGIN_MS = 2000;

    private final Path root;
    private @Nullable Search last;

    public HardLinks(Path root) {
        this.root = root;
    }

    public boolean mayLeadTo(Path file) {
        Map<String, Object> about;
        try {
            about = Files.readAttributes(file, "unix:nlink,isRegularFile,ctime,fileKey,dev");
        } catch (IOException missing) {
            return false;
        }
        if (!Boolean.TRUE.equals(about.get("isRegularFile")) || (Integer) about.getOrDefault("nlink", 1) <= 1) {
            return false;
        }
        Search search = searchAfter((FileTime) requireNonNull(about.get("ctime")));
        return search.linked.contains(about.get("fileKey"))
                || (!search.whole && (search.devices.isEmpty() || search.devices.contains(about.get("dev"))));
    }

    private synchronized Search searchAfter(FileTime changed) {
        Search search = last;
        if (search == null || changed.toMillis() + STAMP_MARGIN_MS >= search.dateMs || search.ageMs() > TRUSTED_MS) {
            search = new Search();
            try {
                Files.walkFileTree(root.toRealPath(), search);
            } catch (IOException fault) {
                search.visitFileFailed(root, fault);
            }
            last = search;
        }
        return search;
    }

    /** Finds the files that have several names. */
    private static final class Search extends SimpleFileVisitor<Path> {
        final long dateMs = System.currentTimeMillis();
        final long startNanos = System.nanoTime();
        final Set<Object> linked = new HashSet<>();

        /** No link leads from one to another. */
        final Set<Object> devices = new HashSet<>();

        boolean whole = true;

        long ageMs() {
            return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        }

        @Override
        public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes basic) {
            return visitFile(folder, basic);
        }

        @Override
        public FileVisitResult visitFile(Path file, BasicFileAttributes basic) {
            try {
                Map<String, Object> about = Files.readAttributes(file, "unix:nlink,dev", LinkOption.NOFOLLOW_LINKS);
                devices.add(about.get("dev"));
                if (basic.isRegularFile() && (Integer) about.getOrDefault("nlink", 1) > 1) {
                    linked.add(basic.fileKey());
                }
            } catch (IOException fault) {
                return visitFileFailed(file, fault);
            }
            if (ageMs() > LONGEST_SEARCH_MS) {
                whole = false;
                return FileVisitResult.TERMINATE;
            }
            return FileVisitResult.CONTINUE;
        }

        @Override
        public FileVisitResult visitFileFailed(Path file, IOException fault) {
            whole &= fault instanceof NoSuchFileException;
            return FileVisitResult.CONTINUE;
        }
    }
}
