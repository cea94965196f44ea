package dev.tollgate.spark.run;

import dev.tollgate.spark.plan.Fragment;
import dev.tollgate.spark.plan.Interleaving;
import dev.tollgate.spark.rows.RowFiles;
import dev.tollgate.spark.settings.Settings;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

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

    List<Work.Output> outputs(Fragment fragment) {
        return of(fragment).stream().flatMap(Work::outputs).toList();
    }

    /** The segments of each of its partitions, in that site's scratch folder. */
    List<List<RowFiles.Segment>> partitions(Fragment fragment, Settings.Site site) {
        Interleaving interleaving = fragment.interleaving();
        if (interleaving == null) {
            return Scratch.segments(site, outputs(fragment)).stream()
                    .map(List::of)
                    .toList();
        }
        return interleaving.join(of(fragment).stream()
                .collect(Collectors.toMap(
                        work -> work.shards().get(0).folder(),
                        work -> Scratch.segments(site, work.outputs().toList()))));
    }
}
