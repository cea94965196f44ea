package dev.tollgate.sparktrial;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Parquet tables of shipments and sensor readings, sharded unevenly among the sites. Every value follows from a row's ID. */
record Lake(Path root) {
    static final String HOME = "fra";
    static final List<String> SITES = List.of("fra", "iad", "sin");
    private static final int SHIPMENTS = 600_000;

    /** Files that the relay of each of those sites exposes. On one machine, a second copy is the same files. */
    record Folder(String name, Path path, List<String> sites) {}

    List<Folder> folders() {
        List<Folder> folders = new ArrayList<>();
        for (String table : List.of("shipments", "readings")) {
            for (String site : SITES) {
                boolean copied = table.equals("shipments") && site.equals("sin");
                folders.add(new Folder(
                        table + "-" + site,
                        root.resolve(table + "/origin=" + site),
                        copied ? List.of("sin", "iad") : List.of(site)));
            }
        }
        folders.add(new Folder("customers", root.resolve("customers"), List.of("iad")));
        folders.add(new Folder("written", root.resolve("written"), List.of(HOME)));
        return folders;
    }

    Path copied() {
        return root.resolve("shipments/origin=sin");
    }

    /** The words that run a command with those folders read-only. The namespaces are its own, so it needs no root. */
    static List<String> readOnly(Path... folders) {
        List<String> words = new ArrayList<>(List.of("unshare", "--map-current-user", "--keep-caps", "--mount"));
        for (Path folder : folders) {
            words.addAll(List.of("sh", "-c", "mount --bind -o ro \"$0\" \"$0\" && exec \"$@\"", folder.toString()));
        }
        return words;
    }

    void generate(Analyst plain) {
        String shipments = """
                SELECT id, pmod(hash(id, 1), 2000) AS customer_id, pmod(hash(id, 2), 1000) AS weight_kg,
                  element_at(array('ant', 'bee', 'cat', 'doe', 'elk'), 1 + pmod(hash(id, 3), 5)) AS carrier,
                  element_at(array('booked', 'moving', 'delivered'), 1 + pmod(hash(id, 4), 3)) AS status,
                  CASE WHEN pmod(hash(id, 5), 10) < 2 THEN 'fra' WHEN pmod(hash(id, 5), 10) < 8 THEN 'iad' ELSE 'sin' END AS origin,
                  int(1 + id * 8 DIV %1$d) AS day
                FROM range(0, %1$d, 1, 8)""".formatted(SHIPMENTS);
        String readings = """
                SELECT id DIV 3 AS shipment_id, int(id %% 3) AS seq, pmod(hash(id, 6), 4000) DIV 100 - 10 AS celsius,
                  xxhash64(id) AS checksum,
                  CASE WHEN pmod(hash(id DIV 3, 7), 10) < 1 THEN 'fra' WHEN pmod(hash(id DIV 3, 7), 10) < 4 THEN 'iad' ELSE 'sin' END AS origin,
                  int(1 + id * 8 DIV %1$d) AS day
                FROM range(0, %1$d, 1, 8)""".formatted(3 * SHIPMENTS);
        String customers = """
                SELECT int(id) AS id, element_at(array('retail', 'industry', 'health'), 1 + pmod(hash(id), 3)) AS segment
                FROM range(0, 2000, 1, 1)""";
        plain.rows(create("shipments") + " PARTITIONED BY (origin, day) AS " + shipments);
        plain.rows(create("readings") + " PARTITIONED BY (origin, day) AS " + readings);
        plain.rows(create("customers") + " AS " + customers);
        createWritten(plain);
    }

    /** Makes the tables known to a new session. */
    void attach(Analyst analyst) {
        for (String table : List.of("shipments", "readings", "customers")) {
            analyst.rows(create(table));
        }
        analyst.rows("MSCK REPAIR TABLE shipments");
        analyst.rows("MSCK REPAIR TABLE readings");
        createWritten(analyst);
    }

    private void createWritten(Analyst analyst) {
        analyst.rows("CREATE TABLE heavy (id BIGINT, customer_id INT, weight_kg INT, carrier STRING) USING parquet"
                + " PARTITIONED BY (carrier) LOCATION '" + root.resolve("written/" + UUID.randomUUID()) + "'");
    }

    private String create(String table) {
        return "CREATE TABLE " + table + " USING parquet LOCATION '" + root.resolve(table) + "'";
    }
}
