package dev.tollgate.testbed.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What came of running queries on the workers. Bytes are real ones, each of which stands for {@code scale}.
 *
 * @param late finished late, or overdue when they were stopped
 * @param failed by their cause
 * @param cutShort stopped before they were due, and so left out of {@code onTimePercent} and the slowdown
 * @param slowdown running time over that on an idle estate. An overdue query counts with its time so far.
 * @param bytesMoved of the streams that arrived whole, each counted once
 * @param wrongStreams those that arrived changed, or more than once
 */
public record ExecutionReport(
        double scale,
        long started,
        long onTime,
        long late,
        Map<String, Long> failed,
        long cutShort,
        double onTimePercent,
        Slowdown slowdown,
        long bytesMoved,
        long streamsChecked,
        long wrongStreams,
        List<LinkBytes> links) {
    /** 1 is no slowdown. */
    public record Slowdown(double mean, double p50, double p99, double max) {}

    /**
     * One direction of a link. The nulls stand where there is no emulator to count.
     *
     * @param plannedBytes the reserved rates, over {@code duration_s} or for as long as a stopped query ran
     * @param peakPercent of its limit, in its busiest five seconds
     */
    public record LinkBytes(
            String name,
            long plannedBytes,
            @Nullable Long carriedBytes,
            @Nullable Double peakPercent) {
        double offPercent() {
            return carriedBytes == null ? 0 : 100.0 * (carriedBytes - plannedBytes) / Math.max(1, plannedBytes);
        }
    }

    public boolean passed() {
        return wrongStreams == 0;
    }

    public List<String> lines() {
        List<String> lines = new ArrayList<>();
        lines.add("Workers ran %,d queries: %,d on time (%.1f%%), %,d late, and %,d not yet due at the end."
                .formatted(started, onTime, onTimePercent, late, cutShort));
        failed.forEach((cause, count) -> lines.add("%,d queries failed: %s.".formatted(count, cause)));
        lines.add("Slowdown: mean %.2f, p50 %.2f, p99 %.2f.".formatted(slowdown.mean, slowdown.p50, slowdown.p99));
        lines.add("%,d bytes, at 1:%,.0f, arrived whole in %,d streams. %,d streams arrived changed or twice."
                .formatted(bytesMoved, scale, streamsChecked, wrongStreams));
        links.stream()
                .map(LinkBytes::peakPercent)
                .filter(Objects::nonNull)
                .max(Double::compare)
                .ifPresent(peak -> lines.add(linksLine(peak)));
        return lines;
    }

    private String linksLine(double peakPercent) {
        var off = links.stream().mapToDouble(LinkBytes::offPercent).summaryStatistics();
        return "Links carried %+.1f%% to %+.1f%% of their planned bytes. The busiest peaked at %.1f%% of its limit."
                .formatted(off.getMin(), off.getMax(), peakPercent);
    }
}
