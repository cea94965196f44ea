package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.PlacementException;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.spark.sql.connector.catalog.Table;

/** Tells the user whether a commit that failed may have been made. */
public final class Commits {
    private Commits() {}

    /** A program can have loaded the table before {@link CheckedCatalog} took its catalog's place. */
    public static void check(Table table) {
        CheckedCommits.putIn(IcebergTable.unwrapped(table));
    }

    /** The JDBC catalog reports a connection that broke after its commit as a plain failure. */
    public static void make(Table table, Runnable commit) {
        try {
            commit.run();
        } catch (RuntimeException fault) {
            throw fault instanceof CleanableFailure || fault instanceof PlacementException
                    ? fault
                    : inDoubt(table.name(), fault);
        }
    }

    /** It is no {@link CleanableFailure}, so Iceberg neither tries again nor deletes a file. */
    static PlacementException inDoubt(String table, RuntimeException fault) {
        return new PlacementException(
                "The commit to " + table + " may or may not have been made. Look at the table's snapshots before"
                        + " you run the statement again, or it could add its rows twice. " + fault.getMessage(),
                fault);
    }
}
