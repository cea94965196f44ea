package dev.tollgate.spark.iceberg;

import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;

/** Iceberg's REST catalog, with {@link CheckedCommits}. Iceberg loads it by its name. */
public final class CheckedRestCatalog extends RESTCatalog {
    @Override
    public Table loadTable(TableIdentifier name) {
        return CheckedCommits.putIn(super.loadTable(name));
    }
}
