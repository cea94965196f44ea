package dev.tollgate.analysis.workload;

import dev.tollgate.model.Catalog.Table;
import dev.tollgate.model.Input;
import dev.tollgate.model.Require;
import dev.tollgate.model.TraceLine;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Cuts a workload's tables into a year of days, gives each read its days, and gathers the tables for a catalog. */
public final class Partitions {
    private static final int DAYS = 365;
    private static final int WEEK = 7;
    private static final double GB_PER_DAY = 340;

    private final double recentShare;
    private final Random random;
    private final Map<String, Table> tables = new TreeMap<>();

    /** That percentage of the reads go back a week at most, and the rest up to a year */
    public Partitions(double recentPercent, long seed) {
        recentShare = Require.between("--recent-percent", recentPercent, 0, 100) / 100;
        random = new Random(seed);
    }

    public TraceLine withDays(TraceLine line) {
        List<Input> inputs = line.query().inputs().stream().map(this::withDays).toList();
        return new TraceLine(line.atS(), line.runsS(), line.query().withInputs(inputs));
    }

    /** Those read so far. */
    public List<Table> tables() {
        return List.copyOf(tables.values());
    }

    private Input withDays(Input input) {
        if (input.allowedSites() != null || !tables.containsKey(input.name())) {
            tables.put(
                    input.name(),
                    new Table(
                            input.name(),
                            null,
                            input.sites(),
                            input.gb(),
                            input.allowedSites(),
                            DAYS,
                            GB_PER_DAY,
                            null));
        }
        return input.withDays(
                random.nextDouble() < recentShare ? random.nextInt(1, WEEK + 1) : random.nextInt(WEEK + 1, DAYS + 1));
    }
}
