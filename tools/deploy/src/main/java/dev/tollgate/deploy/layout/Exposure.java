package dev.tollgate.deploy.layout;

import dev.tollgate.formats.Documents;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.objects.S3Address;
import dev.tollgate.transport.ExposedFolder;
import dev.tollgate.transport.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The folders that an estate's relays serve. An estate that has this has a relay at every site.
 *
 * @param spareUpTo as in {@link NodeConfig.Relay}
 */
public record Exposure(
        List<ExposedFolder> folders, @Nullable Double spareUpTo) {
    public Exposure {
        NodeConfig.Relay.checkSpareUpTo(spareUpTo);
        if (folders == null || folders.stream().anyMatch(Objects::isNull)) {
            throw new InvalidInputException("folders", "is required. List each with its name, site and path.");
        }
        Set<String> seen = new HashSet<>();
        for (ExposedFolder folder : folders) {
            if (!seen.add(folder.name() + " at " + folder.site())) {
                throw new InvalidInputException("folders", "has " + folder.name() + " at " + folder.site() + " twice.");
            }
            if (folder.liesInABucket()) {
                checkAddress(folder);
            }
        }
    }

    private static void checkAddress(ExposedFolder folder) {
        try {
            S3Address.parse(folder.path());
        } catch (IllegalArgumentException wrong) {
            throw new InvalidInputException(
                    "folders", "has a wrong path for " + folder.name() + ": " + wrong.getMessage());
        }
    }

    public static Exposure of(List<ExposedFolder> folders) {
        return new Exposure(folders, null);
    }

    public static Exposure read(Path file) throws IOException {
        Exposure given = Documents.read(file, Exposure.class);
        return new Exposure(
                given.folders.stream().map(folder -> folder.givenIn(file)).toList(), given.spareUpTo);
    }

    public void check(Topology topology) {
        List<String> known = topology.sites().stream().map(Site::name).toList();
        for (ExposedFolder folder : folders) {
            List<String> named =
                    new ArrayList<>(Objects.requireNonNullElse(folder.allowedSites(), List.of(folder.site())));
            named.removeAll(known);
            if (!named.isEmpty()) {
                throw new InvalidInputException(
                        "--expose", "gives " + folder.name() + " the sites " + named + ", which the topology lacks.");
            }
        }
    }

    /** Beyond one machine, no folder is open to every tenant by an oversight. */
    public void requireTenants() {
        for (ExposedFolder folder : folders) {
            if (folder.tenants() == null) {
                throw new InvalidInputException(
                        "--expose",
                        "does not say who may read " + folder.name() + " at " + folder.site()
                                + ". Give it tenants: [NAME, ...], or tenants: [\"*\"] for all.");
            }
        }
    }

    public List<ExposedFolder> at(String site) {
        return folders.stream().filter(folder -> folder.site().equals(site)).toList();
    }
}
