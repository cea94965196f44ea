package dev.tollgate.sparktrial;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** The tables, plain Spark for reference, a Tollgate cluster and a Spark cluster. */
final class Trial {
    final Processes processes;
    final Checks checks;
    final Lake lake;
    final Analyst reference;
    final Estate estate;
    final SparkCluster spark;

    Trial(Processes processes, Checks checks, double gbps, int rttMs) throws IOException {
        this(processes, checks, gbps, rttMs, Estate.USD_PER_GB, Map.of());
    }

    static Trial withoutSpare(Processes processes, Checks checks, double gbps, int rttMs) throws IOException {
        return new Trial(processes, checks, gbps, rttMs, Estate.USD_PER_GB, Estate.NO_SPARE);
    }

    /** {@code usdPerGb} has a link for each two sites that it names. */
    Trial(
            Processes processes,
            Checks checks,
            double gbps,
            int rttMs,
            Map<String, Double> usdPerGb,
            Map<String, ?> relayOptions)
            throws IOException {
        this.processes = processes;
        this.checks = checks;
        System.out.println(
                "Writing the tables, and starting Tollgate and Spark at " + Lake.SITES + ", in " + processes.folder);
        lake = new Lake(processes.folder.resolve("lake"));
        reference = Analyst.reference(processes);
        lake.generate(reference);
        spark = new SparkCluster(processes, Lake.readOnly(lake.copied()));
        estate = new Estate(processes, lake.folders(), gbps, rttMs, usdPerGb, relayOptions);
    }

    /** A driver with the extension, which starts on less processor time and runs more slowly. */
    Analyst untimed(Map<String, String> more) throws Exception {
        Map<String, String> settings = new HashMap<>(Processes.UNTIMED);
        settings.putAll(more);
        return placed(settings);
    }

    /** A driver with the extension. */
    Analyst placed(Map<String, String> more) throws Exception {
        Map<String, String> settings = estate.settings(spark::host);
        settings.putAll(more);
        return spark.analyst("driver-" + System.currentTimeMillis(), lake, settings);
    }
}
