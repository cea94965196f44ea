package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.PlacementException;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.iceberg.spark.Spark3Util;
import org.apache.iceberg.spark.source.SparkTable;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.procedures.ProcedureParameter;
import org.apache.spark.sql.connector.read.LocalScan;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.types.StructType;

/** One call of a procedure on a table. */
final class ProcedureCall {
    private record Result(StructType readSchema, InternalRow row) implements LocalScan {
        @Override
        public InternalRow[] rows() {
            return new InternalRow[] {row};
        }
    }

    final SparkSession session = SparkSession.active();
    final CheckedCatalog catalog;
    final InternalRow arguments;
    final Identifier name;
    final SparkTable table;
    private final List<ProcedureParameter> parameters;

    ProcedureCall(CheckedCatalog catalog, List<ProcedureParameter> parameters, InternalRow arguments) {
        this.catalog = catalog;
        this.parameters = parameters;
        this.arguments = arguments;
        var named =
                Spark3Util.catalogAndIdentifier("table", session, text("table").orElse(""), catalog);
        if (!named.catalog().equals(catalog)) {
            throw new PlacementException("The table is not in the catalog " + catalog.name()
                    + ". Call the procedure of its own, " + named.catalog().name() + ".");
        }
        name = named.identifier();
        table = (SparkTable) passingFaults(() -> catalog.loadTable(name));
        table.table().refresh();
    }

    /** The table as it is now. */
    IcebergTable kept() {
        return IcebergTable.of(table, catalog.folders);
    }

    Optional<String> text(String parameter) {
        return argument(parameter, Object.class).map(Object::toString);
    }

    /** In Spark's inner form. */
    <T> Optional<T> argument(String parameter, Class<T> type) {
        int place = parameters.stream().map(ProcedureParameter::name).toList().indexOf(parameter);
        return arguments.isNullAt(place)
                ? Optional.empty()
                : Optional.of(
                        type.cast(arguments.get(place, parameters.get(place).dataType())));
    }

    /** Spark's own errors, such as that of a missing table, are checked exceptions. */
    static <T> T passingFaults(Callable<T> action) {
        try {
            return action.call();
        } catch (Exception fault) {
            throw ExceptionUtils.asRuntimeException(fault);
        }
    }

    static Iterator<Scan> result(String columns, Object... values) {
        return List.<Scan>of(new Result(StructType.fromDDL(columns), new GenericInternalRow(values)))
                .iterator();
    }
}
