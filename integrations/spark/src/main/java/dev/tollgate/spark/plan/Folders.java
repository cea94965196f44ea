package dev.tollgate.spark.plan;

import dev.tollgate.spark.PlacementException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/** Every folder that may be read or written, as a driver at {@code home} sees them. */
public record Folders(List<Folder> all, String home) {
    public Folders {
        all = all.stream()
                .sorted(Comparator.comparing(folder -> -folder.path().length()))
                .toList();
    }

    /** The one with the longest path. */
    Folder of(Path file) {
        return enclosing(file).orElseThrow(() -> unknown(file));
    }

    /** The rules of all the folders together. */
    public Residency residency() {
        return new Residency(all);
    }

    /** The rules of a file, or of all the files in a folder. */
    public Residency residencyUnder(Path path) {
        return new Residency(around(path));
    }

    /** Refuses a write that this driver cannot make, or that would free rows of their residency. */
    public void checkWrite(Path table, Residency rows) {
        List<Folder> folders = around(table);
        if (folders.isEmpty()) {
            throw unknown(table);
        }
        checkChange(table);
        for (Folder folder : folders) {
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
        for (Folder folder : around(table)) {
            if (!folder.sites().equals(List.of(home))) {
                throw new PlacementException(folder.path() + " is kept at " + folder.sites()
                        + ", and Tollgate lets this driver change only folders that are kept at " + home + " alone.");
            }
        }
    }

    /** Refuses a read that passes no relay, unless the driver's site has a copy. */
    public void checkKeptAtHome(Path file) {
        Folder folder = of(file);
        if (!folder.sites().contains(home)) {
            throw new PlacementException("Tollgate runs an RDD at " + home + ", and " + folder.path() + " is kept at "
                    + folder.sites() + ". Read it with SQL or a DataFrame, and give the schema.");
        }
    }

    /** The driver lists every table's files. Spark would take a folder that it cannot see for one without rows. */
    void checkVisible(Path table, List<Folder> seen, Configuration conf) {
        for (Folder folder : around(table)) {
            if (!folder.sites().contains(home) && !seen.contains(folder) && !hasFiles(folder, conf)) {
                throw new PlacementException("The driver sees nothing in " + folder.path() + ", which is kept at "
                        + folder.sites() + ", so the result could lack its rows. Mount it at " + home
                        + " too. If it is truly empty, put a file named _SUCCESS in it.");
            }
        }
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

    /** The innermost. */
    public Optional<Folder> enclosing(Path file) {
        String path = Folder.normal(file);
        return all.stream().filter(folder -> path.startsWith(folder.path())).findFirst();
    }

    /** Empty folders prove nothing, since Spark makes one for each partition that is added to a table. */
    private static boolean hasFiles(Folder folder, Configuration conf) {
        Path path = new Path(folder.path());
        try {
            return path.getFileSystem(conf).listFiles(path, true).hasNext();
        } catch (IOException unseen) {
            return false;
        }
    }

    private static PlacementException unknown(Path path) {
        return new PlacementException("Tollgate does not know at which site " + path
                + " is kept. Ask the platform team to add it under spark.tollgate.folder.");
    }
}
