package dev.tollgate.sparktrial;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import net.jpountz.lz4.LZ4BlockInputStream;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskFailedReason;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.SparkPlugin;
import org.apache.spark.io.CompressionCodec;

/**
 * Notes each sighting of a marked table's rows, inside Spark's own processes. It knows nothing of the extension's plans.
 * It looks into broadcasts, task code and shuffles, the site's scratch folder, and the names of the files that are opened.
 */
public final class RowTap implements SparkPlugin, ExecutorPlugin {
    private static final String LOG = "spark.trial.sightings";
    private static final String SCRATCH = "spark.trial.scratch.";
    private static final Pattern MARKED = Pattern.compile(MarkedTables.MARK + "([a-z]+)~");
    private static final Pattern TABLE_FILE = Pattern.compile("/lake/([a-z]+)/origin=");

    record Sighting(String table, String host, String where, String label) {}

    private final Set<String> searched = ConcurrentHashMap.newKeySet();

    /** Spark's broadcasts, task code, shuffles and spills all pass through its codec. This one compresses nothing. */
    public record Codec(SparkConf conf) implements CompressionCodec {
        @Override
        public OutputStream compressedOutputStream(OutputStream out) {
            return out;
        }

        @Override
        public InputStream compressedInputStream(InputStream in) {
            ByteArrayOutputStream copy = new ByteArrayOutputStream();
            try (in) {
                in.transferTo(copy);
            } catch (IOException fault) {
                throw new UncheckedIOException(fault);
            }
            search(copy.toByteArray(), "a broadcast, task or shuffle");
            return new ByteArrayInputStream(copy.toByteArray());
        }
    }

    /** On one machine, any process could open any site's files. Footers are read outside a task's own thread. */
    public static class WatchedFiles extends LocalFileSystem {
        @Override
        public FSDataInputStream open(org.apache.hadoop.fs.Path file, int bufferSize) throws IOException {
            note(TABLE_FILE, file.toString(), "a file of the table");
            return super.open(file, bufferSize);
        }
    }

    static Map<String, String> settings(Path log, Map<String, Path> scratchByHost) {
        Map<String, String> settings = new TreeMap<>(watchingFiles(log, WatchedFiles.class));
        settings.put("spark.plugins", "dev.tollgate.spark.TollgatePlugin," + RowTap.class.getName());
        settings.put("spark.io.compression.codec", Codec.class.getName());
        scratchByHost.forEach((host, scratch) -> settings.put(SCRATCH + host, scratch.toString()));
        return settings;
    }

    static Map<String, String> watchingFiles(Path log, Class<? extends WatchedFiles> files) {
        return Map.of(LOG, log.toString(), "spark.hadoop.fs.file.impl", files.getName());
    }

    static List<Sighting> sightings(Path log) throws IOException {
        return Files.readAllLines(log).stream()
                .map(line -> line.split("\t", -1))
                .map(parts -> new Sighting(parts[0], parts[1], parts[2], parts[3]))
                .toList();
    }

    static Stream<String> tablesIn(String text) {
        return MARKED.matcher(text).results().map(found -> found.group(1)).distinct();
    }

    @Override
    public DriverPlugin driverPlugin() {
        return null;
    }

    @Override
    public ExecutorPlugin executorPlugin() {
        return this;
    }

    /** What a task has just written or fetched cannot have been deleted yet. */
    @Override
    public void onTaskSucceeded() {
        searchScratch(new File(SparkEnv.get().conf().get(SCRATCH + host())));
    }

    @Override
    public void onTaskFailed(TaskFailedReason reason) {
        onTaskSucceeded();
    }

    private void searchScratch(File file) {
        File[] inside = file.listFiles();
        if (inside != null) {
            Stream.of(inside).forEach(this::searchScratch);
        } else if (searched.add(file + " " + file.length())) {
            ByteArrayOutputStream plain = new ByteArrayOutputStream();
            try {
                byte[] raw = Files.readAllBytes(file.toPath());
                plain.write(raw);
                new LZ4BlockInputStream(new ByteArrayInputStream(raw), false).transferTo(plain);
            } catch (IOException goneOrUnfinished) {
                // What could be read is searched.
            }
            search(plain.toByteArray(), "a scratch file");
        }
    }

    private static void search(byte[] bytes, String where) {
        note(MARKED, new String(bytes, StandardCharsets.ISO_8859_1), where);
    }

    private static void note(Pattern table, String text, String where) {
        TaskContext task = TaskContext.get();
        String label = task == null ? "no task" : task.getLocalProperty(TaskLog.LABEL);
        table.matcher(text).results().map(found -> found.group(1)).distinct().forEach(name -> {
            try {
                Files.writeString(
                        Path.of(SparkEnv.get().conf().get(LOG)),
                        String.join("\t", name, host(), where, label) + "\n",
                        StandardOpenOption.APPEND);
            } catch (IOException fault) {
                throw new UncheckedIOException(fault);
            }
        });
    }

    static String host() {
        return SparkEnv.get().blockManager().blockManagerId().host();
    }
}
