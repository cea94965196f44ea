package dev.tollgate.relay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.jna.Platform;
import dev.tollgate.files.HardLinks;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.relay.hop.Read;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.relay.hop.ReadRoute;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.ExposedFolder;
import dev.tollgate.transport.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which file a read names, and whether it may have it. Every method may wait for the disk. */
final class ExposedFolders {
    /** A real path, and whether its folder is declared immutable. */
    record Found(Path file, boolean immutable) {}

    private final Map<ExposedFolder, Path> roots = new LinkedHashMap<>();
    private final Map<Path, HardLinks> hardLinks = new ConcurrentHashMap<>();

    ExposedFolders(List<ExposedFolder> folders) {
        for (ExposedFolder folder : folders) {
            roots.put(folder, pathOf(folder.path()));
        }
    }

    /** Refuses what would open a folder to every tenant by an oversight, or fail each read of it. */
    static void checkAtStart(List<ExposedFolder> folders, NodeConfig.Listen listen) {
        boolean onLoopback = Stream.of(listen.http(), requireNonNull(listen.bulk()))
                .allMatch(address -> Address.isLoopback(Address.parse(address).host()));
        for (ExposedFolder folder : folders) {
            if (folder.tenants() == null && !onLoopback) {
                throw new InvalidInputException(
                        "relay.folders",
                        "does not say who may read " + folder.name()
                                + ". Give it tenants: [NAME, ...], or tenants: [\"*\"] for all. If release 0.4.0 wrote this file, run configure again.");
            }
            if (!folder.liesInABucket()
                    && !folder.neverChangesInPlace()
                    && !Writers.canBeAsked()
                    && Platform.isLinux()) {
                throw new InvalidInputException(
                        "relay.folders", "has " + folder.name() + ", which is not immutable. " + Writers.NO_LIBRARY);
            }
        }
    }

    /** A sentence for each folder that cannot be served. */
    List<String> faults() throws IOException {
        List<String> faults = new ArrayList<>();
        for (Map.Entry<ExposedFolder, Path> root : roots.entrySet()) {
            ExposedFolder folder = root.getKey();
            if (!Files.isDirectory(root.getValue().resolve("."))) {
                faults.add("The folder " + folder.name() + " is missing, or closed to this relay's user.");
            } else if (!folder.neverChangesInPlace() && !Writers.areKnownAt(root.getValue())) {
                faults.add("The folder " + folder.name() + " " + Writers.UNKNOWN_FILE_SYSTEM);
            } else if (!folder.neverChangesInPlace() && !Writers.mayBeAskedUnder(root.getValue())) {
                faults.add("In the folder " + folder.name() + ": " + Writers.MAY_NOT_ASK);
            }
        }
        return faults;
    }

    /** What lies outside the folder, or is forbidden, looks the same whether it exists or not. */
    Found find(Read read) {
        Path asked = decode(read.path());
        for (Path name : asked) {
            if (name.toString().equals("..")) {
                throw new ReadRefusal(403, "A file's path may not have '..' in it.");
            }
        }
        String site = read.route().sites().get(0);
        Map.Entry<ExposedFolder, Path> folder = roots.entrySet().stream()
                .filter(root -> asked.getNameCount() > 1
                        && root.getKey().name().equals(asked.getName(0).toString()))
                .findFirst()
                .orElseThrow(
                        () -> new ReadRefusal(404, site + " exposes no such folder. Name one, and then a file in it."));
        refusal(folder.getKey(), read.route()).ifPresent(refusal -> {
            throw new ReadRefusal(403, refusal);
        });

        Path wanted = folder.getValue().resolve(asked.subpath(1, asked.getNameCount()));
        Path real = nearestReal(wanted);
        if (real.startsWith(nearestReal(folder.getValue()))) {
            requireAllowedByAllThatHold(real, read.route());
            if (Files.isRegularFile(real) && Files.exists(wanted) && Files.isReadable(real)) {
                return new Found(real, folder.getKey().neverChangesInPlace());
            }
        }
        throw new ReadRefusal(
                404, "The folder " + folder.getKey().name() + " at " + site + " has no such file, or cannot be read.");
    }

    /** Whether any of them forbids that route. */
    boolean anyForbids(ReadRoute route) {
        return roots.keySet().stream().anyMatch(folder -> refusal(folder, route).isPresent());
    }

    /** Of the folders that forbid the route, those that lie in that place or hold it. */
    List<ExposedFolder> forbiddingAt(String path, ReadRoute route) {
        Path place = pathOf(path);
        Set<Object> holders = holders(nearestReal(place));
        return roots.entrySet().stream()
                .filter(root -> refusal(root.getKey(), route).isPresent())
                .filter(root ->
                        identity(root.getValue()).filter(holders::contains).isPresent()
                                || identity(place)
                                        .filter(holders(nearestReal(root.getValue()))::contains)
                                        .isPresent())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Folders may lie in one another, or be one under two names, by way of links and mounts too. */
    private void requireAllowedByAllThatHold(Path real, ReadRoute route) {
        Set<Object> holders = holders(real);
        Map<Object, TableStatistics> tables = tablesDescribedBy(real);
        roots.forEach((folder, root) -> refusal(folder, route).ifPresent(refusal -> {
            if (identity(root).filter(holders::contains).isPresent()) {
                throw new ReadRefusal(403, refusal);
            }
            tables.forEach((table, statistics) -> {
                if (holders(nearestReal(root)).contains(table)) {
                    throw new ReadRefusal(403, statistics.mayHoldValuesOf(folder.name()) + refusal);
                }
            });
            if (hardLinks.computeIfAbsent(root, HardLinks::new).mayLeadTo(real)) {
                throw new ReadRefusal(
                        403, "The file has a hard link, which may lie in " + folder.name() + ". " + refusal);
            }
        }));
    }

    /** By the identity of each table's folder. */
    private static Map<Object, TableStatistics> tablesDescribedBy(Path real) {
        List<String> names = new ArrayList<>();
        real.forEach(name -> names.add(name.toString()));
        Map<Object, TableStatistics> tables = new LinkedHashMap<>();
        for (TableStatistics statistics : TableStatistics.in(names)) {
            upwardsFrom(real)
                    .skip(names.size() - statistics.tableDepth())
                    .findFirst()
                    .flatMap(ExposedFolders::identity)
                    .ifPresent(table -> tables.put(table, statistics));
        }
        return tables;
    }

    private static Set<Object> holders(Path real) {
        return upwardsFrom(real).flatMap(holder -> identity(holder).stream()).collect(Collectors.toSet());
    }

    private static Stream<Path> upwardsFrom(Path path) {
        return Stream.iterate(path, Objects::nonNull, Path::getParent);
    }

    /** A query states its own residency, so the folder's must be checked where the data lies. */
    static Optional<String> refusal(ExposedFolder folder, ReadRoute route) {
        if (folder.limitsTenants()
                && requireNonNull(folder.tenants()).stream()
                        .noneMatch(tenant -> route.flow().startsWith(tenant + ":"))) {
            return Optional.of("The folder " + folder.name() + " is not open to the tenant that owns this ID.");
        }
        List<String> allowed = folder.allowedSites();
        if (allowed != null && !allowed.containsAll(route.sites())) {
            return Optional.of("The folder " + folder.name() + " must stay within " + allowed + ", and the route is "
                    + route.sites() + ". Give the input those allowed_sites.");
        }
        return Optional.empty();
    }

    /** The real path of the file, or if it has none, of the nearest folder above it that has. */
    private static Path nearestReal(Path file) {
        for (Path path = file; path != null; path = path.getParent()) {
            try {
                return path.toRealPath();
            } catch (IOException missing) {
                // The next one up may exist.
            }
        }
        return file;
    }

    private static Optional<Object> identity(Path path) {
        try {
            return Optional.ofNullable(
                    Files.readAttributes(path, BasicFileAttributes.class).fileKey());
        } catch (IOException missing) {
            return Optional.empty();
        }
    }

    private static Path pathOf(String absolute) {
        return decode(URLEncoder.encode(absolute, UTF_8).replace("+", "%20").replace("%2F", "/"));
    }

    /** A URI gives the system a name's very bytes, where a string would be encoded as the locale says. */
    private static Path decode(String percentEncoded) {
        try {
            return Path.of(uri(percentEncoded));
        } catch (IllegalArgumentException fault) {
            throw badName();
        }
    }

    static URI uri(String percentEncoded) {
        try {
            return URI.create("file://" + percentEncoded.replaceAll("(/|%2[Ff])+", "/"));
        } catch (IllegalArgumentException fault) {
            throw badName();
        }
    }

    private static ReadRefusal badName() {
        return new ReadRefusal(400, "The file's name must be percent-encoded, and hold no NUL.");
    }
}
