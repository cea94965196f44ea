package dev.tollgate.sparktrial;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;

/**
 * Parquet and Delta in a real SeaweedFS, beside the same files in folders. One bucket stands for every site's: each relay
 * exposes only its own prefixes, and reaches them through a cable that counts its requests.
 */
final class BucketTables {
    private static final String LAKE = Stores.path(Lake.HOME, "");
    private static final List<String> TABLES = List.of("shipments", "readings", "customers");

    /** It leaves out the folder with two copies, for which the driver would ask a relay before any task does. */
    private static final String JOIN = "SELECT s.carrier, count(*), sum(r.celsius) FROM %1$s.shipments s"
            + " JOIN %1$s.readings r ON s.id = r.shipment_id"
            + " WHERE s.origin <> 'sin' AND s.day = 5 AND r.day = 5 GROUP BY 1 ORDER BY 1";

    private final Map<String, String> settings = new HashMap<>(DeltaTables.DELTA);
    private final List<Cable> toRelays = new ArrayList<>();
    private final Cable toStore;
    private final FileSystem bucket;
    private final Checks checks;
    private final Analyst plain;
    private final Analyst placed;

    BucketTables(Processes processes, Checks checks) throws Exception {
        this.checks = checks;
        Stores stores = new Stores(processes);
        Lake.SITES.forEach(stores::await);
        settings.putAll(stores.settings());
        toStore = new Cable(stores.endpoint(Lake.HOME));
        bucket = connect();
        Map<String, String> local = new HashMap<>(settings);
        local.putAll(Processes.UNTIMED);
        local.put("spark.master", "local[2]");
        plain = new Analyst(new DriverProcess(processes, "plain", List.of(), "127.0.0.1", local, Driver.class));

        List<?> exposed = expose(new Lake(processes.folder.resolve("lake")), stores.credentials(Lake.HOME));
        Trial trial = new Trial(processes, checks, 100, 0, Estate.USD_PER_GB, Map.of("folders", exposed));
        trial.reference.close();
        for (String table : TABLES) {
            var folder = new org.apache.hadoop.fs.Path(
                    trial.lake.root().resolve(table).toUri());
            FileUtil.copy(
                    folder.getFileSystem(bucket.getConf()), folder, bucket, inBucket(table), false, bucket.getConf());
        }
        for (String site : Lake.SITES) {
            Cable cable = new Cable(trial.estate.url("relay", site));
            toRelays.add(cable);
            settings.put("spark.tollgate.site." + site + ".relay", cable.url());
        }
        settings.merge("spark.sql.extensions", ",dev.tollgate.spark.TollgateExtension", String::concat);
        placed = trial.untimed(settings);
        attach(plain);
        attach(placed);
    }

    void run() throws Exception {
        for (Statement statement : Statement.all()) {
            if (!statement.text().contains(" heavy ")) {
                same(statement.sql(3));
            }
        }
        countRequests("default");
        countRequests("lake");
        loseTheStore();
        delta();
        refusals();
    }

    private void countRequests(String database) {
        toRelays.forEach(Cable::takeRequests);
        toStore.takeRequests();
        List<String> rows = placed.rows(JOIN.formatted(database));
        List<String> reads = toRelays.stream()
                .flatMap(cable -> cable.takeRequests().stream())
                .filter(line -> line.contains(".parquet"))
                .toList();
        long files = reads.stream()
                .filter(line -> !line.contains(".crc"))
                .map(line -> line.split(" ")[1])
                .distinct()
                .count();
        int ofStore = toStore.takeRequests().size();
        System.out.printf(
                "== a join in %s: %d remote files, %d requests to relays, %d from them to the store%n",
                database, files, reads.size(), ofStore);
        checks.that(rows.equals(plain.rows(JOIN.formatted("lake"))), "its rows are not plain Spark's");
        checks.that(files > 0, "it read nothing through a relay");
        checks.that(ofStore <= reads.size() + files, "the relays asked for an object's version more than once");
    }

    /** Spark can be told to skip what it cannot read, which must not hide a store that is down. */
    private void loseTheStore() {
        placed.rows("SET spark.sql.files.ignoreCorruptFiles = true");
        placed.rows("SET spark.sql.files.ignoreMissingFiles = true");
        toStore.cut();
        refused(JOIN.formatted("lake"), "is down or slow");
        toStore.mend();
        same(JOIN.formatted("lake"));
    }

    private void delta() {
        same("SET spark.databricks.delta.properties.defaults.checkpointInterval = 2");
        String some = "SELECT id, weight_kg FROM shipments WHERE day = 1 AND weight_kg > ";
        String far = "delta.`" + LAKE + "customers/_far`";
        plain.rows("CREATE TABLE " + far + " USING delta AS " + some + 500);
        plain.rows("DELETE FROM " + far + " WHERE id % 3 = 0");
        same("SELECT count(*), sum(weight_kg) FROM " + far);
        same("SELECT count(*), sum(weight_kg * celsius) FROM " + far
                + " JOIN readings ON id = shipment_id WHERE origin = 'sin'");

        plain.rows("CREATE TABLE parcels USING delta LOCATION '" + LAKE + "written/plain' AS " + some + 990);
        placed.rows("CREATE TABLE parcels USING delta LOCATION '" + LAKE + "written/placed' AS " + some + 990);
        for (String change : DeltaTables.CHANGES) {
            same(change);
            same("SELECT * FROM parcels ORDER BY id");
        }
        refused("DELETE FROM " + far, "is kept at [iad]");
    }

    private void refusals() throws IOException {
        placed.rows("CREATE DATABASE theirs LOCATION '" + LAKE + "written/theirs'");
        placed.rows("CREATE TABLE theirs.saved (id INT) USING parquet");
        plain.rows("INSERT OVERWRITE DIRECTORY '" + LAKE + "written/theirs/saved' USING parquet SELECT 7 AS id");
        List<String> before = objects();
        for (String sql : List.of(
                "INSERT INTO theirs.saved VALUES (1)",
                "INSERT OVERWRITE theirs.saved SELECT id FROM customers",
                "INSERT OVERWRITE DIRECTORY '" + LAKE + "written/theirs/saved' USING csv SELECT 1",
                "CREATE TABLE theirs.fresh USING parquet AS SELECT 1 AS id",
                "ALTER TABLE theirs.saved RENAME TO theirs.renamed",
                Cells.OVERWRITE_THEIR_TABLE.of("SELECT 1 AS id"),
                Cells.TEXT_FILE.of(LAKE + "written/theirs/saved"),
                "SELECT count(*) FROM parquet.`" + LAKE + "shipments/origin=*/day=1`")) {
            refused(sql, "is in an object store");
        }
        checks.that(objects().equals(before), "a refused statement changed the bucket");
        checks.that(
                placed.rows("SELECT * FROM theirs.saved").equals(List.of("7")),
                "a refused statement changed the table");
    }

    private void same(String sql) {
        System.out.println("== " + sql.lines().findFirst().orElseThrow());
        checks.that(placed.rows(sql).equals(plain.rows(sql)), "its rows are not plain Spark's");
    }

    private void refused(String sql, String why) {
        String error = placed.send("refused", sql).join().error();
        System.out.println("== " + sql + "\n   " + error.lines().findFirst().orElse(""));
        checks.that(error.contains(why), "it did not fail with '" + why + "'");
    }

    private List<String> objects() throws IOException {
        List<String> all = new ArrayList<>();
        for (var files = bucket.listFiles(inBucket("written"), true); files.hasNext(); ) {
            all.add(files.next().toString());
        }
        return all;
    }

    private FileSystem connect() throws IOException {
        Configuration conf = new Configuration();
        settings.forEach((key, value) -> conf.set(key.replace("spark.hadoop.", ""), value));
        return inBucket("").getFileSystem(conf);
    }

    /** A prefix for each of the lake's folders, for the relays. It adds them to Spark's settings too. */
    private List<?> expose(Lake lake, Path credentials) {
        List<Object> exposed = new ArrayList<>();
        for (Lake.Folder folder : lake.folders()) {
            String name = "s3-" + folder.name();
            Path prefix = lake.root().relativize(folder.path());
            String url = "s3://" + Stores.bucket(Lake.HOME) + "/" + prefix + "?endpoint=" + toStore.url()
                    + "&region=us-east-1";
            folder.sites()
                    .forEach(site -> exposed.add(Map.of(
                            "name", name, "site", site, "path", url, "credentials_file", credentials.toString())));
            settings.put("spark.tollgate.folder." + name + ".path", LAKE + prefix);
            settings.put("spark.tollgate.folder." + name + ".primary", LAKE + prefix);
            settings.put("spark.tollgate.folder." + name + ".sites", String.join(",", folder.sites()));
        }
        return exposed;
    }

    private static void attach(Analyst analyst) {
        analyst.rows("CREATE DATABASE lake");
        analyst.rows("USE lake");
        TABLES.forEach(
                table -> analyst.rows("CREATE TABLE " + table + " USING parquet LOCATION '" + LAKE + table + "'"));
        analyst.rows("MSCK REPAIR TABLE shipments");
        analyst.rows("MSCK REPAIR TABLE readings");
    }

    private static org.apache.hadoop.fs.Path inBucket(String path) {
        return new org.apache.hadoop.fs.Path(LAKE + path);
    }
}
