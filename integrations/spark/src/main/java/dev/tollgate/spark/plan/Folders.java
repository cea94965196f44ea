package dev.tollgate.spark.plan;

import dev.tollgate.spark.PlacementException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.GlobExpander;
import org.apache.hadoop.fs.GlobPattern;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;

/** Every folder that may be read or written, as a driver at {@code home} sees them. */
public record Folders(List<Folder> all, String home) {
    public Folders {
        Deque<Folder> innermostFirst = new ArrayDeque<>();
        all.stream()
                .sorted(Comparator.comparing(folder -> folder.path().length()))
                .forEachOrdered(folder -> innermostFirst.addFirst(folder.within(innermostFirst.stream()
                        .filter(outer -> folder.path().startsWith(outer.path()))
                        .findFirst()
                        .orElse(null))));
        all = List.copyOf(innermostFirst);
    }

    /** The one with the longest path. */
    public Folder of(Path file) {
        return enclosing(file).orElseThrow(() -> unknown(file));
    }

    /** The rules of all the folders together. */
    public Residency residency() {
        return new Residency(all);
    }

    /** The rules of a file, or of all the files in a folder. */
    public Residency residencyUnder(Path path) {
        return Residency.all(Stream.concat(Stream.of(path), copiedFrom(path))
                .map(own ->
                        new Residency(around(own)).and(new RealPaths(residency().sources()).residency(own))));
    }

    /** A primary copy has the rows, and so the rules, of the driver's. */
    private Stream<Path> copiedFrom(Path path) {
        String normal = Folder.normal(path);
        return all.stream().filter(Folder::isSecondary).flatMap(folder -> {
            String primary = Objects.requireNonNull(folder.primary());
            return normal.startsWith(primary)
                    ? Stream.of(folder.fromPrimary(path))
                    : primary.startsWith(normal) ? Stream.of(new Path(folder.path())) : Stream.empty();
        });
    }

    /** By where both lead. */
    public static boolean isUnder(Path file, Path top) {
        return RealPaths.real(file).startsWith(RealPaths.real(top));
    }

    /** For a folder whose mount may hang. */
    public static boolean isUnder(Path file, Folder folder) {
        return RealPaths.real(file).startsWith(RealPaths.lookUp(folder.path()).path());
    }

    /** For a table's location, which may be a pattern. */
    public Residency residencyMatching(Path pattern) {
        Residency named = residencyUnder(pattern);
        try {
            return named.and(new Residency(GlobExpander.expand(Folder.normal(pattern)).stream()
                    .flatMap(alternative -> all.stream().filter(folder -> mayOverlap(alternative, folder)))
                    .toList()));
        } catch (IOException | RuntimeException noPattern) {
            return named;
        }
    }

    /** Refuses a scan of files to which a link gives a name with looser rules. */
    void checkLinks(List<Path> files) {
        RealPaths restricted = new RealPaths(residency().sources());
        for (Path file : files) {
            Residency rows = restricted.residency(file);
            if (!rows.isKeptBy(of(file))) {
                throw new PlacementException(rows + " " + file
                        + " may lead to them by a symbolic or hard link. Read them in their own folder.");
            }
        }
    }

    /** Refuses a write that this driver cannot make, or that would free rows of their residency. */
    public void checkWrite(Path table, Residency rows) {
        if (around(table).isEmpty()) {
            throw unknown(table);
        }
        checkChange(table);
        checkKept(table, rows);
    }

    /** The one site that keeps all the files under a path. Another copy would lack the new ones. */
    public String onlySite(Path path) {
        List<String> sites = Stream.concat(Stream.of(of(path)), changedUnder(path).stream())
                .flatMap(folder -> folder.sites().stream())
                .distinct()
                .toList();
        if (sites.size() > 1) {
            throw new PlacementException(path + " is kept at " + sites
                    + ", and Tollgate changes files only under a path that one site keeps."
                    + " Keep the table in a folder with no copies.");
        }
        return sites.get(0);
    }

    /** Refuses a write that would free rows of their residency. */
    public void checkKept(Path table, Residency rows) {
        for (Folder folder : changedUnder(table)) {
            if (!rows.isKeptBy(folder)) {
                throw new PlacementException(rows + " They cannot be written to " + folder.name()
                        + ", whose rules are looser. Write them to a folder that has the same allowedSites.");
            }
        }
        if (!rows.isAnywhere() && enclosing(table).isEmpty()) {
            throw unknown(table);
        }
    }

    /** Refuses to change files that are not this site's alone. Another copy would keep the old ones. */
    public void checkChange(Path table) {
        for (Folder folder : changedUnder(table)) {
            if (isAbroad(folder)) {
                throw new PlacementException(folder.path() + " is kept at " + folder.sites()
                        + ", and Tollgate lets this driver change only folders that are kept at " + home + " alone.");
            }
        }
    }

    public boolean hasCopyAbroad(Path table) {
        return changedUnder(table).stream().anyMatch(this::isAbroad);
    }

    /** Refuses to read a table's metadata as plain files if it may hold the least and greatest values of a stricter folder. */
    public void checkNoLogOfStricterRows(Path file) {
        Residency values = ofLoggedValues(file);
        if (!values.isAnywhere() && !values.isKeptBy(of(file))) {
            throw new PlacementException(values + " " + file
                    + " may hold their least and greatest values. Read the table through Delta or Iceberg.");
        }
    }

    /** The rules that a copy of a file or folder would have to keep. */
    public Residency residencyOfCopy(Path path) {
        return residencyUnder(path).and(ofLoggedValues(path));
    }

    private Residency ofLoggedValues(Path file) {
        if (residency().isAnywhere()) {
            return Residency.ANYWHERE;
        }
        return Residency.all(Stream.of(Folder.normal(file), RealPaths.real(file))
                        .map(path -> TableMetadataFiles.describedBy(path, this)))
                .and(ofHardLinkedLogs(file))
                .ofAggregates();
    }

    private Residency ofHardLinkedLogs(Path file) {
        if (!RealPaths.hasOtherNames(file)) {
            return Residency.ANYWHERE;
        }
        return Residency.all(residency().sources().stream()
                .flatMap(folder -> Stream.iterate(new Path(folder.path()), Objects::nonNull, Path::getParent))
                .distinct()
                .filter(table -> enclosing(table).isPresent()
                        && TableMetadataFiles.DIRECTORIES.stream()
                                .anyMatch(name -> RealPaths.mayHaveHardLink(Folder.normal(table) + name + "/", file)))
                .map(this::residencyUnder));
    }

    /** The rules of all to which the links in a folder lead. */
    public Residency residencyOfLinksUnder(Path folder) {
        return Residency.all(RealPaths.linksUnder(folder).stream().map(this::residencyOfCopy));
    }

    /** Refuses a read that passes no relay, unless the driver's site has a copy. */
    public void checkKeptAtHome(Path file) {
        Folder folder = of(file);
        if (!folder.sites().contains(home)) {
            throw new PlacementException("Tollgate runs an RDD at " + home + ", and " + folder.path() + " is kept at "
                    + folder.sites() + ". Read it with SQL or a DataFrame, and give the schema.");
        }
    }

    /**
     * Refuses an RDD that would list a folder with a copy elsewhere, since it would find no rows in a copy that is out of sight.
     * A file of the primary copy that is given by its name is read, or else its RDD fails.
     */
    public void checkRddPath(Path pattern, Configuration conf) {
        Buckets.checkRdd(pattern);
        for (Folder folder : abroadMatching(pattern).toList()) {
            checkKeptAtHome(new Path(folder.path()));
            if (!isFile(pattern, conf)) {
                throw new PlacementException("An RDD of " + pattern + " would list " + folder.path()
                        + ", which is kept at " + folder.sites() + ", and Tollgate could not tell if it missed files."
                        + " Name each file, or read them with a DataFrame and take its RDD.");
            }
            new PrimaryCopies(this, conf).checkNow(List.of(pattern));
            if (folder.isSecondary()) {
                throw new PlacementException("An RDD of " + pattern + " would read a copy that can lag behind "
                        + folder.primary() + ", and only a scan compares their bytes."
                        + " Read it with a DataFrame, give the schema, and take its RDD.");
            }
        }
    }

    private static boolean isFile(Path path, Configuration conf) {
        try {
            return path.getFileSystem(conf).getFileStatus(path).isFile();
        } catch (IOException none) {
            return false;
        }
    }

    /** The folders with a copy elsewhere in which a pattern could match, seen or not. */
    private Stream<Folder> abroadMatching(Path pattern) {
        List<String> alternatives = Failable.get(() -> GlobExpander.expand(Folder.normal(pattern)));
        return alternatives.stream()
                .flatMap(alternative -> all.stream()
                        .filter(folder -> isAbroad(folder) && mayOverlap(alternative, folder))
                        // A folder inside it may have all the matches.
                        .filter(folder -> enclosing(new Path(alternative))
                                .filter(inner -> inner.path().startsWith(folder.path()) && !inner.equals(folder))
                                .isEmpty()));
    }

    /** For a command that notes which partitions it finds. */
    public void checkVisible(Stream<Path> table, Configuration conf) {
        List<Path> paths = table.toList();
        paths.stream().flatMap(this::abroadAround).distinct().forEach(folder -> checkVisible(folder, conf));
        new PrimaryCopies(this, conf).checkNow(paths);
    }

    /** The driver lists every table's files. Spark would take a folder that it cannot see for one without rows. */
    public void checkVisible(Folder folder, Configuration conf) {
        if (!hasFiles(folder, conf)) {
            throw new PlacementException("The driver sees nothing in " + folder.path() + ", which is kept at "
                    + folder.sites() + ", so the result could lack its rows. Mount it at " + home
                    + " too. If it is truly empty, put a file named _SUCCESS in it.");
        }
    }

    /** Whether another site has a copy, which may hold what the driver does not see. */
    boolean isAbroad(Folder folder) {
        return !folder.sites().equals(List.of(home));
    }

    Stream<Folder> abroadAround(Path table) {
        return around(table).stream().filter(this::isAbroad);
    }

    /** Whether their names agree as far as both go. */
    static boolean mayOverlap(String pattern, Folder folder) {
        String[] wanted = StringUtils.split(pattern, '/');
        String[] names = StringUtils.split(folder.path(), '/');
        return IntStream.range(0, Math.min(wanted.length, names.length))
                .allMatch(i -> wanted[i].equals(names[i]) || new GlobPattern(wanted[i]).matches(names[i]));
    }

    /** The table's own folder, and those of its partitions. */
    private List<Folder> around(Path table) {
        String path = Folder.normal(table);
        List<Folder> folders = new ArrayList<>(enclosing(table).stream().toList());
        all.stream()
                .filter(folder ->
                        folder.path().startsWith(path) && !folder.path().equals(path))
                .forEach(folders::add);
        return folders;
    }

    /** By the path's text, and by where it leads. */
    private List<Folder> changedUnder(Path table) {
        return Stream.concat(around(table).stream(), new RealPaths(all).around(table).stream())
                .toList();
    }

    /** The innermost. */
    public Optional<Folder> enclosing(Path file) {
        String path = Folder.normal(file);
        return all.stream().filter(folder -> path.startsWith(folder.path())).findFirst();
    }

    /** Whether one of them begins here. */
    boolean isFolder(Path path) {
        String normal = Folder.normal(path);
        return all.stream().anyMatch(folder -> folder.path().equals(normal));
    }

    /** Empty folders prove nothing, since Spark makes one for each partition that is added to a table. */
    private boolean hasFiles(Folder folder, Configuration conf) {
        Path path = new Path(folder.path());
        try {
            return hasOwnFiles(path.getFileSystem(conf), path);
        } catch (IOException unseen) {
            return false;
        }
    }

    /** Those of an inner folder prove nothing either, since it is mounted by itself. */
    private boolean hasOwnFiles(FileSystem files, Path path) throws IOException {
        RemoteIterator<LocatedFileStatus> entries = files.listLocatedStatus(path);
        while (entries.hasNext()) {
            LocatedFileStatus entry = entries.next();
            if (entry.isFile() || (!isFolder(entry.getPath()) && hasOwnFiles(files, entry.getPath()))) {
                return true;
            }
        }
        return false;
    }

    private static PlacementException unknown(Path path) {
        return new PlacementException("Tollgate does not know at which site " + path
                + " is kept. Ask the platform team to add it under spark.tollgate.folder.");
    }
}
