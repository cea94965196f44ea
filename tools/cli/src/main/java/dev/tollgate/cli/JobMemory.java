package dev.tollgate.cli;

import dev.tollgate.console.Wording;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Placement;
import java.util.OptionalDouble;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Holds the command of {@code run} to the memory that its query has reserved, at all its sites together. */
final class JobMemory {
    /** What cannot be dropped to make room. Cached and mapped files do not count. */
    private static final Pattern RESIDENT = Pattern.compile("(?m)^Rss(?:Anon|Shmem):\\s+(\\d+) kB");

    /** The same, with each page divided among the processes that share it. */
    private static final Pattern PROPORTIONAL = Pattern.compile("(?m)^Pss_(?:Anon|Shmem):\\s+(\\d+) kB");

    /** For a kernel that tells no more. */
    private static final Pattern ALL_RESIDENT = Pattern.compile("(?m)^VmRSS:\\s+(\\d+) kB");

    private JobMemory() {}

    /** 0 if the query asked for none. */
    static double reservedGb(Placement placement) {
        return placement.reserved().resources().values().stream()
                        .mapToLong(amounts -> Math.round(1000 * amounts.getOrDefault(NamedResources.MEMORY_GB, 0.0)))
                        .sum()
                / 1e3;
    }

    /** What to tell the user if the family holds too much, or else null. */
    static @Nullable String excess(ProcessFamily family, double reservedGb) {
        // A forked child seems to hold all of its parent's pages again, but the exact count walks the page tables.
        if (reservedGb == 0
                || family.members().mapToDouble(JobMemory::residentGb).sum() <= reservedGb) {
            return null;
        }
        double heldGb = family.members()
                .mapToDouble(member -> gbIn(ProcessFamily.read(member, "smaps_rollup"), PROPORTIONAL)
                        .orElseGet(() -> residentGb(member)))
                .sum();
        return heldGb <= reservedGb
                ? null
                : "The command holds " + Wording.number(heldGb) + " GB of memory, and its query reserved "
                        + Wording.number(reservedGb) + ". Ask for more memory_gb.";
    }

    private static double residentGb(ProcessHandle process) {
        String status = ProcessFamily.read(process, "status");
        return gbIn(status, RESIDENT).orElseGet(() -> gbIn(status, ALL_RESIDENT).orElse(0));
    }

    private static OptionalDouble gbIn(String text, Pattern lines) {
        return lines.matcher(text)
                .results()
                .mapToDouble(line -> Long.parseLong(line.group(1)) * 1024 / 1e9)
                .reduce(Double::sum);
    }
}
