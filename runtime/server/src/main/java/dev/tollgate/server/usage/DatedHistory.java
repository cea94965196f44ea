package dev.tollgate.server.usage;

import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.usage.Holding;
import dev.tollgate.ledger.usage.Meter;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.Event;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A history as one chronology dates it. */
final class DatedHistory {
    /**
     * Raise it when the meter counts differently, or the tables are laid out differently. The stored sums are then made
     * again, and also by an earlier release that a replica goes back to.
     */
    private static final int RULES_VERSION = 7;

    final Chronology chronology;
    private final UsageIndex.Events events;
    private final Function<String, Event.@Nullable Admit> admissions;

    /** Of the history's first event, which may have to be fetched from the archive. Null until a block needs it. */
    private @Nullable Integer firstEventHash;

    DatedHistory(UsageIndex.Events events, Function<String, Event.@Nullable Admit> admissions, Chronology chronology) {
        this.events = events;
        this.admissions = admissions;
        this.chronology = chronology;
    }

    List<Event> read(long after, int limit) {
        return events.read(after, limit).stream().map(chronology::correct).toList();
    }

    Meter meterAfter(Meter.Mark start, Holding.Cache recent, LookUps lookUps) {
        Event.Amend topology = start.seq() == 0
                ? null
                : (Event.Amend) logged(start.topologySeq()).get(0);
        return new Meter(start, topology, recent, lookUps::admission, chronology);
    }

    /** Of the history up to there, as it is dated and counted. */
    int hash(Meter.Mark end) {
        long seq = end.seq();
        List<Object> dating = new ArrayList<>();
        chronology.dateCorrections().stream()
                .filter(one -> one.afterSeq() < seq)
                .forEach(dating::add);
        chronology.outages().stream().filter(one -> one.fromMs() < end.timeMs()).forEach(dating::add);
        if (firstEventHash == null) {
            firstEventHash = Arrays.hashCode(Binary.encode(logged(1)));
        }
        return Objects.hash(
                RULES_VERSION,
                firstEventHash,
                Arrays.hashCode(Binary.encode(logged(seq))),
                Arrays.hashCode(Binary.encode(dating)));
    }

    Event.@Nullable Admit admission(String id) {
        Event.Admit logged = admissions.apply(id);
        return logged == null ? null : (Event.Admit) chronology.correct(logged);
    }

    private List<Event> logged(long seq) {
        return events.read(seq - 1, 1);
    }
}
