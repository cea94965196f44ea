package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.PlacementException;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.spark.sql.connector.catalog.Table;

/** Tells the user whether a commit that failed may have been made. */
public final class Commits {
    private Commits() {}

    /** The JDBC catalog reports a connection that broke after its commit as a plain failure. */
    public static void make(Table table, Runnable commit) {
        try {
            commit.run();
        } catch (RuntimeException fault) {
            if (fault instanceof CleanableFailure) {
                throw fault;
            }
            throw new PlacementException(
                    "The commit to " + table.name()
                            + " may or may not have been made. Look at the table's snapshots before"
                            + " you run the statement again, or it could add its rows twice. " + fault.getMessage(),
                    fault);
        }
    }
}
