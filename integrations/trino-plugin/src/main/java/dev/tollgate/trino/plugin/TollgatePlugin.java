package dev.tollgate.trino.plugin;

import io.trino.spi.Plugin;
import io.trino.spi.security.SystemAccessControl;
import io.trino.spi.security.SystemAccessControlFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Gives Trino the access control named {@code tollgate}. */
public final class TollgatePlugin implements Plugin {
    @Override
    public Iterable<SystemAccessControlFactory> getSystemAccessControlFactories() {
        return List.of(new Factory());
    }

    private static final class Factory implements SystemAccessControlFactory {
        private static final String SITE = "tollgate.site";
        private static final String RULES_FILE = "tollgate.rules-file";

        @Override
        public String getName() {
            return "tollgate";
        }

        @Override
        public SystemAccessControl create(Map<String, String> config) {
            String site = config.get(SITE);
            String path = config.get(RULES_FILE);
            if (site == null || path == null || config.size() > 2) {
                throw new IllegalArgumentException("Tollgate's access control takes exactly " + Set.of(SITE, RULES_FILE)
                        + ". Install the file that tollgate trino-rules writes.");
            }
            RulesFile file = new RulesFile(Path.of(path).toAbsolutePath());
            file.current(); // A coordinator that would deny everything should not start.
            return AccessChecks.at(site, file);
        }

        /** Later versions of Trino have only this one. */
        @Override
        public SystemAccessControl create(Map<String, String> config, SystemAccessControlContext context) {
            return create(config);
        }
    }
}
