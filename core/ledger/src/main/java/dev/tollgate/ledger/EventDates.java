package dev.tollgate.ledger;

import dev.tollgate.model.Capability;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.DateCorrection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger keeps about the dates of its events. Below {@link Capability#STATED_TIME} no leader says why the log's date
 * has jumped. If it was in doubt, the events before the jump are moved along with it, and count as undated. A stored format.
 *
 * @param spans the first says where such a doubt began. Release 0.5.0 reads and writes more of them.
 * @param corrections the moves of those undated events
 * @param stated null until a leader has first stated the time. The other two are empty after that.
 */
public record EventDates(
        List<Span> spans,
        List<DateCorrection> corrections,
        @Nullable StatedTime stated) {
    static final EventDates NONE = new EventDates(List.of(), List.of(), null);

    /** Only release 0.5.0 uses the last two fields. */
    public record Span(long afterSeq, long leadMs, long jumpMs) {}

    public Chronology chronology() {
        return stated == null ? new Chronology(corrections, List.of(), List.of(), corrections) : stated.chronology();
    }

    /** It grows whenever the chronology changes, from {@link Capability#STATED_TIME} on. */
    public long revision() {
        return stated == null ? corrections.size() : stated.revision();
    }

    /**
     * Takes the date of a batch that follows that event.
     *
     * @param before the books until then
     */
    EventDates follow(Batch batch, long seq, Accounts before) {
        if (stated != null) {
            return batch.seq() == 0 ? new EventDates(spans, corrections, stated.stoppedAt(before.dateMs())) : this;
        }
        ProvenDate proven = before.provenDate();
        boolean known = proven != null
                && StatedTime.isSmall(
                        proven.bounds().latestMs() - proven.bounds().earliestMs());
        List<Span> open = known ? List.of() : spans;
        long jumpMs = batch.timeMs() - before.dateMs();
        if (open.isEmpty()) {
            boolean opens = batch.seq() == 0 && !before.estate().has(Capability.STATED_TIME);
            return new EventDates(opens ? List.of(new Span(seq, 0, 0)) : open, corrections, null);
        } else if (batch.seq() == 0 || open.get(0).afterSeq == seq || StatedTime.isSmall(jumpMs)) {
            return this;
        }
        DateCorrection move = new DateCorrection(open.get(0).afterSeq, seq, jumpMs);
        return new EventDates(
                spans, Stream.concat(corrections.stream(), Stream.of(move)).toList(), null);
    }

    /** The replicas may have guessed differently under two releases, so the first statement gives them its leader's guesses. */
    EventDates with(Entry.TimeStated statement, long seq, long lastBatchMs, long nowMs) {
        StatedTime soFar = stated == null ? StatedTime.after(statement.guessed()) : stated;
        return new EventDates(List.of(), List.of(), soFar.with(statement, seq, lastBatchMs, nowMs));
    }
}
