package dev.tollgate.spark;

import dev.tollgate.spark.plan.AllowList;
import java.util.regex.Pattern;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.connector.catalog.CatalogManager;
import org.apache.spark.sql.connector.catalog.CatalogPlugin;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.collection.mutable.Map;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Takes the place of each catalog that is not on the {@link AllowList}, and refuses as Spark loads it. SQL, a view and a
 * DataFrame's reader or writer each name a catalog in their own way, but all load the class that the session's settings name.
 */
public final class RefusedCatalog implements CatalogPlugin {
    private static final Pattern CLASS_SETTING = Pattern.compile("spark\\.sql\\.catalog\\.[^.]+");
    private static final String REFUSED_CLASS = "tollgate-refused";

    /** Before each analysis, since a session may add a catalog at any time. */
    @SuppressWarnings("unchecked")
    static void putIn(SparkSession session) {
        SQLConf conf = session.sessionState().conf();
        CollectionConverters.asJava(conf.getAllConfs()).forEach((key, className) -> {
            if (CLASS_SETTING.matcher(key).matches()
                    && isIcebergs(className)
                    && !key.endsWith("." + CatalogManager.SESSION_CATALOG_NAME())) {
                conf.setConfString(key, AllowList.ICEBERG_CATALOG);
            } else if (CLASS_SETTING.matcher(key).matches()
                    && !AllowList.hasCatalog(className)
                    && !className.equals(RefusedCatalog.class.getName())) {
                conf.setConfString(key + "." + REFUSED_CLASS, className);
                conf.setConfString(key, RefusedCatalog.class.getName());
            }
        });
        // A program can have Spark load one between two analyses, and Spark keeps what it has loaded.
        CatalogManager manager = session.sessionState().catalogManager();
        var loaded = (Map<String, CatalogPlugin>) Failable.get(() -> FieldUtils.readField(manager, "catalogs", true));
        synchronized (manager) {
            loaded.filterInPlace(
                    (name, catalog) -> AllowList.hasCatalog(catalog.getClass().getName()));
        }
    }

    /** The extension cannot use an Iceberg that only the application's own class loader has, as with {@code --packages}. */
    private static boolean isIcebergs(String className) {
        return className.equals("org.apache.iceberg.spark.SparkCatalog")
                && RefusedCatalog.class.getResource("/" + className.replace('.', '/') + ".class") != null;
    }

    @Override
    public void initialize(String name, CaseInsensitiveStringMap options) {
        throw new PlacementException("Tollgate cannot tell what the catalog " + name + " (" + options.get(REFUSED_CLASS)
                + ") reads or changes. It supports Spark's own catalog, Delta's, JDBC's, and Iceberg's SparkCatalog"
                + " from a jar beside the extension's. Use this one from an application without the extension.");
    }

    @Override
    public String name() {
        return "refused";
    }
}
