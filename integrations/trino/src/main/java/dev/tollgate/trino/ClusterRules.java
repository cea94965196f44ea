package dev.tollgate.trino;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tollgate.formats.DraftFile;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.trino.plugin.Rules;
import dev.tollgate.trino.plugin.RulesText;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes what each coordinator needs to enforce {@code allowed_sites}, laid out as in Trino's own folder. */
public final class ClusterRules {
    private ClusterRules() {}

    /** Writes a folder in {@code out} for each cluster, named after its site. Returns the rules' digest. */
    public static String write(RouterConfig config, Catalog catalog, Path out) throws IOException {
        Residency residency = Residency.of(catalog, config.residency());
        if (config.residency().metastores().isEmpty()) {
            throw new InvalidInputException(
                    "residency.metastores",
                    "is missing, so the rules would deny every catalog. See docs/trino-residency.md.");
        }
        byte[] plugin = Files.readAllBytes(pluginJar());
        String rules = RulesText.write(residency.rules());
        for (RouterConfig.Cluster cluster : config.clusters()) {
            Path home = out.resolve(cluster.site());
            String properties = """
                    access-control.name=tollgate
                    tollgate.site=%s
                    tollgate.rules-file=etc/tollgate.rules
                    """.formatted(cluster.site());
            replace(home.resolve("plugin/tollgate/tollgate.jar"), plugin);
            replace(home.resolve("etc/tollgate.properties"), properties.getBytes(UTF_8));
            replace(home.resolve("etc/tollgate.rules"), rules.getBytes(UTF_8));
        }
        return residency.digest();
    }

    /** A running coordinator may be reading the file. */
    private static void replace(Path file, byte[] content) throws IOException {
        Files.createDirectories(file.resolveSibling(""));
        try (DraftFile draft = new DraftFile(file)) {
            draft.out().write(content);
            draft.publish();
        }
    }

    private static Path pluginJar() {
        try {
            return Path.of(Rules.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
        } catch (URISyntaxException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
