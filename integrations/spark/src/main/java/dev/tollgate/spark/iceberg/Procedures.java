package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.PlacementException;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.catalog.procedures.BoundProcedure;
import org.apache.spark.sql.connector.catalog.procedures.ProcedureParameter;
import org.apache.spark.sql.connector.catalog.procedures.UnboundProcedure;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.types.StructType;

/** What becomes of each of Iceberg's procedures. Its own that start jobs would commit first, or read past the relays. */
final class Procedures {
    private static final Map<String, String> REMEDIES = Map.of(
            "rewrite_manifests",
                    "Commits merge small manifests by themselves, if commit.manifest-merge.enabled is true.",
            "rewrite_position_delete_files",
                    "To be rid of delete files, call rewrite_data_files with the option delete-file-threshold.");

    /** Spark would hide the words of a refusal to load it. */
    private record Refused(String name, String description) implements UnboundProcedure {
        @Override
        public BoundProcedure bind(StructType arguments) {
            throw new PlacementException(
                    "The procedure " + name + " reads or changes files in jobs that Tollgate cannot place. "
                            + REMEDIES.getOrDefault(name, CheckedCatalog.RUN_IT_PLAIN));
        }
    }

    /** It takes the arguments of Iceberg's. */
    private record Checked(BoundProcedure own, CheckedCatalog catalog, Function<ProcedureCall, Iterator<Scan>> action)
            implements UnboundProcedure, BoundProcedure {
        @Override
        public BoundProcedure bind(StructType arguments) {
            return this;
        }

        @Override
        public Iterator<Scan> call(InternalRow arguments) {
            return action.apply(new ProcedureCall(catalog, List.of(parameters()), arguments));
        }

        @Override
        public ProcedureParameter[] parameters() {
            return own.parameters();
        }

        @Override
        public boolean isDeterministic() {
            return false;
        }

        @Override
        public String name() {
            return own.name();
        }

        @Override
        public String description() {
            return own.description();
        }
    }

    private Procedures() {}

    static UnboundProcedure inPlaceOf(UnboundProcedure icebergs, String calledAs, CheckedCatalog catalog) {
        String name = calledAs.toLowerCase(Locale.ROOT);
        BoundProcedure own = icebergs.bind(new StructType());
        return switch (name) {
            case "ancestors_of" -> icebergs;
            case "cherrypick_snapshot",
                    "fast_forward",
                    "publish_changes",
                    "rollback_to_snapshot",
                    "rollback_to_timestamp",
                    "set_current_snapshot" ->
                new Checked(own, catalog, call -> {
                    call.kept().checkCommitOfAnySnapshot();
                    return own.call(call.arguments);
                });
            case "expire_snapshots" -> new Checked(own, catalog, SnapshotExpiry::run);
            case "rewrite_data_files" -> new Checked(own, catalog, Compaction::run);
            default -> new Refused(name, "Tollgate refuses it.");
        };
    }
}
