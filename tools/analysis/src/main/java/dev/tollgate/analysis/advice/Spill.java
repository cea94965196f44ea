package dev.tollgate.analysis.advice;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import java.util.HashSet;
import java.util.Set;

/**
 * How much of a trace reaches from one slice into others. With slices end to end, a long query would meet those of other
 * hours and miss its own, and a replacement would pay again for what the query before it had.
 */
final class Spill {
    private static final double MOST_SHARE = 0.05;

    private final double sliceS;
    private final Set<String> idsInSlice = new HashSet<>();
    private long slice;
    private double gb;
    private double coreS;
    private double spiltGb;
    private double spiltCoreS;

    Spill(double sliceS) {
        this.sliceS = sliceS;
    }

    void add(TraceLine line, long itsSlice) {
        if (itsSlice != slice) {
            slice = itsSlice;
            idsInSlice.clear();
        }
        Query query = line.query();
        double itsGb = query.inputs().stream().mapToDouble(Input::gb).sum();
        double itsCoreS = query.cores() * line.runsS();
        gb += query.replaces() == null ? itsGb : 0;
        coreS += itsCoreS;
        if (line.runsS() > sliceS / 2 || (query.replaces() != null && !idsInSlice.contains(query.replaces()))) {
            spiltGb += itsGb;
            spiltCoreS += itsCoreS;
        }
        idsInSlice.add(query.id());
    }

    boolean matters() {
        return spiltGb > MOST_SHARE * gb || spiltCoreS > MOST_SHARE * coreS;
    }
}
