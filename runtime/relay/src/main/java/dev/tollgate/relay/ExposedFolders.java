package dev.tollgate.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tollgate.relay.hop.Read;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.relay.hop.ReadRoute;
import dev.tollgate.transport.ExposedFolder;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Which file a read names, and whether it may have it. Every method may wait for the disk. */
final class ExposedFolders {
    /** A real path, and whether its folder is declared immutable. */
    record Found(Path file, boolean immutable) {}

    private final Map<ExposedFolder, Path> roots = new LinkedHashMap<>();

    ExposedFolders(List<ExposedFolder> folders) {
        for (ExposedFolder folder : folders) {
            String encoded = URLEncoder.encode(folder.path(), UTF_8);
            roots.put(folder, decode(encoded.replace("+", "%20").replace("%2F", "/")));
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
        requireAllowed(folder.getKey(), read.route());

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

    /** Folders may lie in one another, or be one under two names, by way of links and mounts too. */
    private void requireAllowedByAllThatHold(Path real, ReadRoute route) {
        Set<Object> holders = new HashSet<>();
        for (Path holder = real; holder != null; holder = holder.getParent()) {
            identity(holder).ifPresent(holders::add);
        }
        roots.forEach((folder, root) -> {
            boolean restricted = folder.tenants() != null || folder.allowedSites() != null;
            if (restricted && identity(root).filter(holders::contains).isPresent()) {
                requireAllowed(folder, route);
            }
        });
    }

    /** A query states its own residency, so the folder's must be checked where the data lies. */
    static void requireAllowed(ExposedFolder folder, ReadRoute route) {
        List<String> tenants = folder.tenants();
        if (tenants != null && tenants.stream().noneMatch(tenant -> route.flow().startsWith(tenant + ":"))) {
            throw new ReadRefusal(403, "The folder " + folder.name() + " is not open to the tenant that owns this ID.");
        }
        List<String> allowed = folder.allowedSites();
        if (allowed != null && !allowed.containsAll(route.sites())) {
            throw new ReadRefusal(
                    403,
                    "The folder " + folder.name() + " must stay within " + allowed + ", and the route is "
                            + route.sites() + ". Give the input those allowed_sites.");
        }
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
