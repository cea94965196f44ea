package dev.tollgate.spark;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.execution.SparkPlan;
import scala.collection.immutable.Seq;

/** A plan that runs only once Tollgate has admitted it. Its rows end up in files at the driver's site. */
public final class PlacedExec extends Leaf<PlacedExec.Inner> {
    private static final long serialVersionUID = 1;

    /** Hides the plan from Spark's later rules, and from the tasks of its parent. */
    public static final class Inner implements Serializable {
        private static final long serialVersionUID = 1;

        private final transient SparkPlan plan;
        private final Seq<Attribute> output;

        Inner(SparkPlan plan) {
            this.plan = plan;
            output = plan.output();
        }

        @Override
        public String toString() {
            return "by Tollgate";
        }
    }

    public PlacedExec(Inner inner) {
        super(inner);
    }

    @Override
    public Seq<Attribute> output() {
        return value.output;
    }

    /** For EXPLAIN. */
    @Override
    @SuppressWarnings({"unchecked", "rawtypes"})
    public Seq innerChildren() {
        return Scala.seq(List.of(value.plan));
    }

    @Override
    public InternalRow[] executeCollect() {
        return executeTake(Integer.MAX_VALUE);
    }

    @Override
    public InternalRow[] executeTake(int limit) {
        try (QueryRun run = new QueryRun(session(), value.plan, false)) {
            List<String> files = run.execute();
            Application.of(session()).checkResultSize(files);
            try (RowFiles.Reader rows = new RowFiles.Reader(files, output().size())) {
                List<InternalRow> all = new ArrayList<>();
                while (all.size() < limit && rows.hasNext()) {
                    all.add(rows.next());
                }
                return all.toArray(InternalRow[]::new);
            }
        }
    }

    /** The caller's tasks, such as those of a write, run at the driver's site and under the same lease. */
    @Override
    public RDD<InternalRow> doExecute() {
        QueryRun run = new QueryRun(session(), value.plan, true);
        try {
            RDD<InternalRow> rows = run.asRdd(run.execute(), output().size());
            Application.of(session()).keep(run, rows);
            return rows;
        } catch (RuntimeException fault) {
            run.close();
            throw fault;
        }
    }
}
