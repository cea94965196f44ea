package dev.tollgate.spark.run;

import dev.tollgate.spark.plan.Fragment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The work on each fragment of a statement. A query may read what an earlier subquery's fragment made. */
final class Progress {
    private final Map<Fragment, List<Work>> works = new ConcurrentHashMap<>();

    List<Work> of(Fragment fragment) {
        return works.computeIfAbsent(
                fragment,
                key -> key.parts().stream().map(part -> new Work(key, part)).toList());
    }

    boolean isDone(Fragment fragment) {
        return of(fragment).stream().allMatch(work -> work.fetched);
    }

    boolean isReady(Work work) {
        return work.made == null && work.fragment.feeds().stream().allMatch(this::isDone);
    }

    /** In the order of the rows. */
    List<Work.Output> outputs(Fragment fragment) {
        return of(fragment).stream().flatMap(Work::outputs).toList();
    }
}
