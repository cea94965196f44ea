package dev.tollgate.spark.rows;

import java.util.Comparator;
import java.util.Iterator;
import java.util.PriorityQueue;
import java.util.function.UnaryOperator;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.codegen.LazilyGeneratedOrdering;
import org.apache.spark.sql.execution.TakeOrderedAndProjectExec;

/** The first rows of an ORDER BY with a LIMIT. Of equal rows the earlier wins, so it is the same however they are divided. */
public final class TopRows {
    private record Ranked<T>(T row, long arrival) {}

    private TopRows() {}

    /** Those of each partition. */
    public static RDD<InternalRow> of(RDD<InternalRow> rows, TakeOrderedAndProjectExec top) {
        int limit = top.limit();
        var order = new LazilyGeneratedOrdering(top.sortOrder(), top.child().output());
        return rows.toJavaRDD()
                .mapPartitions(partition -> first(limit, partition, order, InternalRow::copy))
                .rdd();
    }

    /** {@code copy} is for the rows that are kept, since Spark reuses a row's memory for the next. */
    static <T> Iterator<T> first(int limit, Iterator<T> rows, Comparator<T> order, UnaryOperator<T> copy) {
        Comparator<Ranked<T>> ranking =
                Comparator.<Ranked<T>, T>comparing(Ranked::row, order).thenComparingLong(Ranked::arrival);
        PriorityQueue<Ranked<T>> worstFirst = new PriorityQueue<>(ranking.reversed());
        for (long arrival = 0; limit > 0 && rows.hasNext(); arrival++) {
            T row = rows.next();
            if (worstFirst.size() == limit
                    && order.compare(row, worstFirst.element().row()) < 0) {
                worstFirst.remove();
            }
            if (worstFirst.size() < limit) {
                worstFirst.add(new Ranked<>(copy.apply(row), arrival));
            }
        }
        return worstFirst.stream().sorted(ranking).map(Ranked::row).iterator();
    }
}
