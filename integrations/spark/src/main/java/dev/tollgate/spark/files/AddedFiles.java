package dev.tollgate.spark.files;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.settings.Settings;
import java.io.File;
import java.net.URI;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Function;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.fs.Path;
import org.apache.spark.SparkContext;
import org.apache.spark.network.buffer.FileSegmentManagedBuffer;
import org.apache.spark.network.server.StreamManager;
import org.apache.spark.util.Utils;
import scala.collection.concurrent.Map;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Refuses {@code addFile} and its like for a restricted file, which Spark would copy to every executor. Those calls make no plan
 * and no job, so this stands in for the context's private lists of what was added, of which it has one for each session.
 */
record AddedFiles(SparkContext context, Settings settings) {
    @SuppressWarnings("unchecked")
    void watch() {
        for (String field : List.of("addedFiles", "addedArchives", "addedJars")) {
            var plain =
                    (Map<String, Map<String, Object>>) Failable.get(() -> FieldUtils.readField(context, field, true));
            ConcurrentMap<String, Map<String, Object>> lists = checkedLists();
            CollectionConverters.asJava(plain).forEach((session, added) -> {
                Map<String, Object> list = checkedList();
                CollectionConverters.asJava(added).forEach(list::putIfAbsent);
                lists.put(session, list);
            });
            Failable.run(() -> FieldUtils.writeField(context, field, CollectionConverters.asScala(lists), true));
        }
    }

    @SuppressWarnings("serial")
    private ConcurrentMap<String, Map<String, Object>> checkedLists() {
        return new ConcurrentHashMap<>() {
            @Override
            public Map<String, Object> computeIfAbsent(
                    String session, Function<? super String, ? extends Map<String, Object>> plain) {
                return super.computeIfAbsent(session, absent -> checkedList());
            }
        };
    }

    @SuppressWarnings("serial")
    private Map<String, Object> checkedList() {
        ConcurrentMap<String, Object> timesByUrl = new ConcurrentHashMap<>() {
            @Override
            public Object putIfAbsent(String url, Object time) {
                check(fileAt(Utils.resolveURI(url)));
                return super.putIfAbsent(url, time);
            }
        };
        return CollectionConverters.asScala(timesByUrl);
    }

    /** A local file is listed by its address at the driver's own server. */
    private Path fileAt(URI url) {
        return "spark".equals(url.getScheme())
                        && context.env().rpcEnv().fileServer() instanceof StreamManager server
                        && server.openStream(url.getPath()) instanceof FileSegmentManagedBuffer served
                ? new Path(served.getFile().toURI())
                : new Path(url);
    }

    private void check(Path file) {
        checkCopy(file);
        if (!settings.folders().residency().isAnywhere()
                && settings.folders().enclosing(file).isPresent()) {
            // A directory is copied whole, and only the names of its files show a table's metadata.
            Failable.run(() -> {
                var files = file.getFileSystem(context.hadoopConfiguration()).listFiles(file, true);
                while (files.hasNext()) {
                    checkCopy(files.next().getPath());
                }
            });
        }
        if (Artifacts.isOneBeingAdded()) {
            new Artifacts(settings, context.hadoopConfiguration()).check(new File(file.toUri()));
        }
    }

    private void checkCopy(Path file) {
        Residency rows = settings.folders().residencyOfCopy(file);
        if (!rows.allowsAll(settings.sites().keySet())) {
            throw new PlacementException(rows + " Tollgate cannot follow them into a copy of " + file + ".");
        }
    }
}
