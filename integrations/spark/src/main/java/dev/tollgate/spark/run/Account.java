package dev.tollgate.spark.run;

import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.DoubleAdder;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;

/**
 * The money and time that one of the user's statements has used. Delta runs several queries for one MERGE or SELECT, and each is
 * admitted by itself, so they share this account, or each would get all of {@code maxUsd} and {@code finishWithinSeconds}.
 */
final class Account {
    /** Spark gives an execution that starts within another the ID of the outermost. */
    private static final Map<QueryExecution, Account> BY_OUTERMOST = Collections.synchronizedMap(new WeakHashMap<>());

    /** As {@link System#nanoTime} gives it. */
    final long startNanos = System.nanoTime();

    final DoubleAdder spentUsd = new DoubleAdder();

    /** A stage is allowed all the money that is left, so of queries that run at once, only one may have a stage that can be billed. */
    final Semaphore turn = new Semaphore(1, true);

    /** That of the statement which this thread is running, or a new one if it runs none. */
    static Account of(SparkContext context) {
        String id = context.getLocalProperty(SQLExecution.EXECUTION_ROOT_ID_KEY());
        // A thread inherits the ID from the one that started it, and keeps it after that statement has ended.
        QueryExecution outermost = id == null ? null : SQLExecution.getQueryExecution(Long.parseLong(id));
        return outermost == null ? new Account() : BY_OUTERMOST.computeIfAbsent(outermost, first -> new Account());
    }

    /** Whether this thread's query is a part of a statement that may run more. */
    static boolean isInner(SparkContext context) {
        String outermost = context.getLocalProperty(SQLExecution.EXECUTION_ROOT_ID_KEY());
        return outermost != null && !outermost.equals(context.getLocalProperty(SQLExecution.EXECUTION_ID_KEY()));
    }
}
