package dev.tollgate.transport;

import dev.tollgate.model.InvalidInputException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A folder that a site's relay serves.
 *
 * @param name by which readers ask for it. Copies at several sites have one name.
 * @param allowedSites the only sites that its bytes may cross or reach, or null for any
 * @param tenants the only ones whose IDs may read it, or null for all
 */
public record ExposedFolder(
        String name,
        String site,
        String path,
        @Nullable List<String> allowedSites,
        @Nullable List<String> tenants) {
    public ExposedFolder {
        if (!Fields.present("name", name).matches("\\w[\\w.-]{0,199}")) {
            throw new InvalidInputException("name", "is '" + name + "'. Use 1 to 200 of A-Z a-z 0-9 . _ -");
        }
        Fields.present("site", site);
        if (Fields.present("path", path).isBlank()) {
            throw new InvalidInputException("path", "is empty. Name the folder.");
        }
        if (allowedSites != null
                && !Fields.noNulls("allowed_sites", allowedSites).contains(site)) {
            throw new InvalidInputException("allowed_sites", "leaves out " + site + ", where the folder lies. Add it.");
        }
        if (tenants != null && !Fields.noNulls("tenants", tenants).stream().allMatch(Tokens::isTenantName)) {
            throw new InvalidInputException("tenants", "has a name that cannot begin an ID. Use A-Z a-z 0-9 . _ -");
        }
    }

    /** A relative path starts from the folder of the file that gave it. */
    public ExposedFolder givenIn(Path file) {
        return new ExposedFolder(
                name,
                site,
                file.toAbsolutePath().resolveSibling(path).normalize().toString(),
                allowedSites,
                tenants);
    }
}
