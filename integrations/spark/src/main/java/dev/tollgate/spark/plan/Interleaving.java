package dev.tollgate.spark.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.PartitionedFile;

/**
 * Plain Spark's partitions mix the files of several folders. To get them without reading every folder at one site, each is
 * broken into pieces that lie in one folder. A folder's pieces run beside it, and their rows are then put back in order.
 */
public final class Interleaving {
    private final Map<Folder, List<FilePartition>> pieces = new HashMap<>();

    /** For each partition, the folder of each of its pieces. */
    private final List<List<Folder>> order = new ArrayList<>();

    Interleaving(Scan scan, Folders folders) {
        for (FilePartition partition : scan.plainPartitions()) {
            List<PartitionedFile> splits = List.of(partition.files());
            List<Folder> homes =
                    splits.stream().map(split -> folders.of(split.toPath())).toList();
            List<Folder> own = new ArrayList<>();
            int from = 0;
            for (int to = 1; to <= splits.size(); to++) {
                if (to == splits.size() || !homes.get(to).equals(homes.get(from))) {
                    own.add(homes.get(from));
                    pieces.computeIfAbsent(homes.get(from), folder -> new ArrayList<>())
                            .add(new FilePartition(
                                    partition.index(), splits.subList(from, to).toArray(PartitionedFile[]::new)));
                    from = to;
                }
            }
            order.add(own);
        }
    }

    public List<FilePartition> piecesOf(Shard shard) {
        return pieces.getOrDefault(shard.folder(), List.of());
    }

    /** Given what each folder's pieces made, in their order, returns what makes up each partition. */
    public <T> List<List<T>> join(Map<Folder, List<T>> made) {
        Map<Folder, Iterator<T>> left = new HashMap<>();
        made.forEach((folder, own) -> left.put(folder, own.iterator()));
        return order.stream()
                .map(folders -> folders.stream()
                        .map(folder -> requireNonNull(left.get(folder)).next())
                        .toList())
                .toList();
    }
}
