package dev.tollgate.testbed.load;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The decisions of each second of a load, by when they came. */
final class Pulse {
    private final List<LoadReport.Second> past = new ArrayList<>();
    private final Histogram waitsUs = new Histogram(2);
    private int live;

    void decided(long sinceStartUs, long waitUs, int liveNow) {
        while (past.size() < sinceStartUs / 1_000_000) {
            past.add(present());
            waitsUs.reset();
        }
        waitsUs.recordValue(waitUs);
        live = liveNow;
    }

    List<LoadReport.Second> seconds() {
        return Stream.concat(past.stream(), Stream.of(present())).toList();
    }

    private LoadReport.Second present() {
        return new LoadReport.Second(
                waitsUs.getTotalCount(),
                waitsUs.getValueAtPercentile(50) / 1e3,
                waitsUs.getValueAtPercentile(99) / 1e3,
                live);
    }
}
