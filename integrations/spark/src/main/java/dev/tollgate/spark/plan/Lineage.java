package dev.tollgate.spark.plan;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.spark.rdd.RDD;

/** Walks what an RDD is made from. */
public final class Lineage {
    private Lineage() {}

    /** It and all its ancestors, each once. */
    public static Set<RDD<?>> of(RDD<?> last) {
        Set<RDD<?>> seen = new LinkedHashSet<>();
        Deque<RDD<?>> left = new ArrayDeque<>(List.of(last));
        while (!left.isEmpty()) {
            RDD<?> rdd = left.pop();
            if (seen.add(rdd)) {
                Scala.list(rdd.dependencies()).forEach(parent -> left.push(parent.rdd()));
            }
        }
        return seen;
    }
}
