package dev.tollgate.analysis.advice;

import dev.tollgate.model.Catalog;
import dev.tollgate.model.Input;
import dev.tollgate.model.TraceLine;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A table, or one shard of one, that the trace reads and that could be copied. */
final class Dataset {
    /** Reads whose days are within this factor of each other count as one size of copy: the largest of them. */
    private static final double SIZE_STEP = 1.15;

    /** As the trace spells it. */
    final String name;

    final int index;
    final Catalog.Table entry;
    final double gbPerDay;

    /** Where the catalog and every read in the trace let it go, or null for anywhere. */
    @Nullable
    List<String> allowedSites;

    /** The days that a copy might hold, in rising order. */
    int[] sizes = {};

    private final TreeMap<Integer, Integer> sizeByStep = new TreeMap<>();

    private Dataset(String name, int index, Catalog.Table entry, double gbPerDay) {
        this.name = name;
        this.index = index;
        this.entry = entry;
        this.gbPerDay = gbPerDay;
        allowedSites = entry.allowedSites();
    }

    /** By {@link Catalog#normal} name. Those of unknown size are left out. */
    static Map<String, Dataset> readBy(List<TraceLine> trace, Catalog catalog, double diskGb) {
        Map<String, Dataset> all = new LinkedHashMap<>();
        for (TraceLine line : trace) {
            for (Input input : line.query().inputs()) {
                String table = TableNames.of(line.query(), input);
                Catalog.Table entry = table.isEmpty() ? null : catalog.entryOf(table);
                Double gbPerDay = entry == null ? null : entry.gbPerDay();
                if (entry != null && gbPerDay != null) {
                    all.computeIfAbsent(Catalog.normal(table), name -> new Dataset(table, all.size(), entry, gbPerDay))
                            .note(input, diskGb);
                }
            }
        }
        all.values()
                .forEach(one -> one.sizes =
                        one.sizeByStep.values().stream().mapToInt(days -> days).toArray());
        return all;
    }

    /** The index of the least size that serves the read, or {@code sizes.length} if none does. */
    int sizeFor(Input input) {
        int needed = entry.daysNeeded(input.days());
        int size = 0;
        while (size < sizes.length && sizes[size] < needed) {
            size++;
        }
        return size;
    }

    double kbps() {
        return gbPerDay * 8e6 / 86_400;
    }

    private void note(Input input, double diskGb) {
        int days = entry.daysNeeded(input.days());
        if (days <= Input.MAX_DAYS && days * gbPerDay <= diskGb) {
            sizeByStep.merge((int) Math.ceil(StrictMath.log(days) / StrictMath.log(SIZE_STEP)), days, Math::max);
        }
        List<String> allowed = input.allowedSites();
        if (allowed != null && (allowedSites == null || !allowed.containsAll(allowedSites))) {
            List<String> both = new ArrayList<>(allowed);
            both.retainAll(allowedSites == null ? allowed : allowedSites);
            allowedSites = both;
        }
    }
}
