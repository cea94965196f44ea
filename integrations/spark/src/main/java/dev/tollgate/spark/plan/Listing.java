package dev.tollgate.spark.plan;

import dev.tollgate.spark.PlacementException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.deploy.SparkHadoopUtil;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.UnresolvedDataSource;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.datasources.CatalogFileIndex;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.InMemoryFileIndex;
import org.apache.spark.sql.execution.datasources.NoopCache$;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.Option;
import scala.Tuple2;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Spark's list of a table's files. Spark takes a folder that the driver cannot see for one without rows, and keeps the list
 * for as long as its view, DataFrame or table. So wherever a scan reads nothing of a folder that has a copy elsewhere, either
 * its filters left out what was listed there, or the driver must now see that there is nothing to read.
 */
public final class Listing {
    /** With a number, it names an option that holds one of the paths or patterns that a reader was given. */
    private static final String PATTERN = "tollgate.pattern.";

    private final HadoopFsRelation relation;
    private final Seq<Expression> partitionFilters;
    private final Seq<Expression> dataFilters;
    private final Option<TableIdentifier> table;
    private final Folders folders;
    private final Configuration conf;

    Listing(FileSourceScanExec step, Folders folders) {
        this(step.relation(), step.partitionFilters(), step.dataFilters(), step.tableIdentifier(), folders);
    }

    /** Of all its files. */
    Listing(HadoopFsRelation relation, Option<TableIdentifier> table, Folders folders) {
        this(relation, Scala.seq(List.of()), Scala.seq(List.of()), table, folders);
    }

    private Listing(
            HadoopFsRelation relation,
            Seq<Expression> partitionFilters,
            Seq<Expression> dataFilters,
            Option<TableIdentifier> table,
            Folders folders) {
        this.relation = relation;
        this.partitionFilters = partitionFilters;
        this.dataFilters = dataFilters;
        this.table = table;
        this.folders = folders;
        conf = relation.sparkSession().sessionState().newHadoopConfWithOptions(relation.options());
    }

    /** For a plan that is not yet resolved. Of several patterns, or of one in SQL, Spark would keep only what they matched. */
    public static LogicalPlan keepingPatterns(LogicalPlan plan) {
        if (plan instanceof UnresolvedDataSource source && source.paths().exists(Listing::isPattern)) {
            var options = source.options();
            List<String> paths = Scala.list(source.paths());
            for (int i = 0; i < paths.size(); i++) {
                options = options.$plus(new Tuple2<>(PATTERN + i, paths.get(i)));
            }
            return source.copy(
                    source.format(), source.userSpecifiedSchema(), options, source.isStreaming(), source.paths());
        }
        if (plan instanceof UnresolvedRelation files
                && files.multipartIdentifier().size() == 2
                && isPattern(files.multipartIdentifier().last())) {
            Map<String, String> options = new HashMap<>(files.options().asCaseSensitiveMap());
            options.put(PATTERN + 0, files.multipartIdentifier().last());
            return files.copy(files.multipartIdentifier(), new CaseInsensitiveStringMap(options), files.isStreaming());
        }
        return plan.analyzed()
                ? plan
                : (LogicalPlan) LateNames.applying(plan, Listing.class, Listing::keepingPatterns)
                        .mapChildren(Listing::keepingPatterns);
    }

    /** For files that need not lie in known folders. */
    void check(List<Path> named) {
        check(
                named,
                named.stream().flatMap(file -> folders.enclosing(file).stream()).collect(Collectors.toSet()));
    }

    /** Refuses a scan of those files, if they may not be all. */
    void check(List<Path> scanned, Set<Folder> seen) {
        if (seen.stream().anyMatch(folder -> Buckets.hold(new Path(folder.path())))) {
            given().filter(path -> isPattern(path.toString())).forEach(Buckets::checkPattern);
        }
        if (folders.all().stream().noneMatch(folders::isAbroad)) {
            return;
        }
        try {
            FileIndex index = relation.location() instanceof CatalogFileIndex catalog
                    ? catalog.filterPartitions(partitionFilters)
                    : relation.location();
            List<Folder> unseen = Stream.concat(given(), Scala.list(index.rootPaths()).stream())
                    .map(Scan::tableOf)
                    .distinct()
                    .flatMap(folders::abroadAround)
                    .distinct()
                    .filter(folder -> !seen.contains(folder))
                    .toList();
            unseen.forEach(folder -> folders.checkVisible(folder, conf));
            if (index instanceof InMemoryFileIndex listed) {
                checkGaps(listed, withParents(scanned.stream()), unseen);
            }
            checkPrimaries(index);
        } catch (PlacementException refusal) {
            // The table's next statement then lists it anew. To refresh this list could change the types of its
            // partitions.
            Scala.list(table.toList())
                    .forEach(relation.sparkSession().sessionState().catalog()::invalidateCachedTable);
            throw refusal;
        }
    }

    /** A table that has a log reads the files that its log names, so only the log can lag unnoticed. */
    private void checkPrimaries(FileIndex index) {
        PrimaryCopies primaries = new PrimaryCopies(folders, conf);
        List<Path> roots = Scala.list(index.rootPaths());
        if (index instanceof InMemoryFileIndex listed) {
            primaries.checkListed(
                    roots,
                    given().filter(path -> isPattern(path.toString())).toList(),
                    CollectionConverters.asJava(listed.leafFiles()).values());
        } else {
            String log = AllowList.isDeltas(index) ? "_delta_log" : "_spark_metadata";
            primaries.checkNow(roots.stream().map(root -> new Path(root, log)).toList());
        }
    }

    private void checkGaps(InMemoryFileIndex index, Set<String> scanned, List<Folder> unseen) {
        List<Path> gaps = Scala.list(index.rootPaths()).stream()
                .flatMap(root -> folders.abroadAround(root).map(folder -> overlap(root, folder)))
                .filter(part -> !scanned.contains(Folder.normal(part)))
                .toList();
        if (gaps.isEmpty() && unseen.isEmpty()) {
            return;
        }
        Set<String> listed = withParents(files(index).map(FileStatus::getPath));
        List<Path> unlisted = new ArrayList<>(gaps.stream()
                .filter(gap -> !listed.contains(Folder.normal(gap)))
                .toList());
        unlisted.stream().map(folders::of).distinct().forEach(folder -> folders.checkVisible(folder, conf));
        unlisted.addAll(matchesIn(unseen.stream()
                .filter(folder -> !listed.contains(folder.path()))
                .toList()));
        if (!unlisted.isEmpty()) {
            Set<String> missing = unlisted.stream().map(Folder::normal).collect(Collectors.toSet());
            files(listNow(unlisted))
                    .filter(file -> file.getLen() > 0)
                    .filter(file ->
                            withParents(Stream.of(file.getPath())).stream().anyMatch(missing::contains))
                    .findFirst()
                    .ifPresent(file -> {
                        throw stale(file.getPath());
                    });
        }

        // A DataFrame that has run keeps its scan's files even after their list has been refreshed.
        Set<String> wanted = withParents(Scala.list(index.listFiles(partitionFilters, dataFilters)).stream()
                .flatMap(partition -> Scala.list(partition.files()).stream())
                .map(file -> file.getPath()));
        for (Path gap : gaps) {
            if (wanted.contains(Folder.normal(gap))) {
                throw stale(gap);
            }
        }
    }

    /** What the reader's patterns now match in those folders. */
    private List<Path> matchesIn(List<Folder> unlisted) {
        if (unlisted.isEmpty()) {
            return List.of();
        }
        return given().filter(path -> isPattern(path.toString()))
                .flatMap(this::matches)
                .flatMap(match ->
                        folders.abroadAround(match).filter(unlisted::contains).map(folder -> overlap(match, folder)))
                .toList();
    }

    private Stream<Path> matches(Path pattern) {
        try {
            return Scala.list(SparkHadoopUtil.get().globPath(pattern.getFileSystem(conf), pattern)).stream();
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    /** The table's own path, or the reader's. The root paths are only those that the listing found. */
    private Stream<Path> given() {
        return CollectionConverters.asJava(relation.options()).entrySet().stream()
                .filter(option -> option.getKey().equalsIgnoreCase("path")
                        || option.getKey().startsWith(PATTERN))
                .map(option -> Plans.qualified(new Path(option.getValue()), conf));
    }

    private InMemoryFileIndex listNow(List<Path> paths) {
        return new InMemoryFileIndex(
                relation.sparkSession(),
                Scala.seq(paths),
                relation.options(),
                Option.empty(),
                NoopCache$.MODULE$,
                Option.empty(),
                Option.empty());
    }

    private static boolean isPattern(String path) {
        return StringUtils.containsAny(path, "*?{[");
    }

    /** Before any filter. */
    private static Stream<FileStatus> files(InMemoryFileIndex index) {
        return CollectionConverters.asJava(index.leafFiles()).values().stream();
    }

    /** One of the two lies in the other. */
    private static Path overlap(Path path, Folder folder) {
        return Folder.normal(path).startsWith(folder.path()) ? path : new Path(folder.path());
    }

    /** Up to each file's innermost folder, since it says nothing of those around that. */
    private Set<String> withParents(Stream<Path> files) {
        Set<String> all = new HashSet<>();
        files.forEach(file -> {
            Path path = file;
            while (path != null && all.add(Folder.normal(path))) {
                path = folders.isFolder(path) ? null : path.getParent();
            }
        });
        return all;
    }

    private PlacementException stale(Path missed) {
        Folder folder = folders.of(missed);
        return new PlacementException("Spark listed this table's files when the driver did not see " + missed
                + ", which is kept at " + folder.sites() + ", so the result would lack its rows. "
                + (table.isDefined()
                        ? "Run the statement again, on a new DataFrame if it uses one."
                        : "Make the view or DataFrame again."));
    }
}
