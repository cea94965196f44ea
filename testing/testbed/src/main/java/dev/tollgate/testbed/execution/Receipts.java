package dev.tollgate.testbed.execution;

import dev.tollgate.worker.Digest;
import dev.tollgate.worker.Job;
import dev.tollgate.worker.Note;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks that each of a query's streams arrived once, with the planned length and its source's checksum. */
final class Receipts {
    /** What can be wrong with a stream. */
    enum Fault {
        /** Also what a lost worker leaves behind, so it fails the query but not the load. */
        SHORT("a stream lost bytes"),
        CHANGED("a stream arrived changed"),
        REPEATED("bytes arrived twice");

        final String text;

        Fault(String text) {
            this.text = text;
        }
    }

    private final List<Job.Stream> planned;
    private final Map<Integer, Digest> sent = new HashMap<>();
    private final Map<Integer, Digest> arrived = new HashMap<>();
    private int wholeStreams;
    private long wholeBytes;

    Receipts(List<Job.Stream> planned) {
        this.planned = planned;
    }

    @Nullable
    Fault note(Note.Sent note) {
        return sent.put(note.stream(), note.digest()) == null ? compare(note.stream()) : Fault.REPEATED;
    }

    @Nullable
    Fault note(Note.Arrived note) {
        long excess = note.digest().bytes() - planned.get(note.stream()).bytes();
        if (arrived.put(note.stream(), note.digest()) != null || excess > 0) {
            return Fault.REPEATED;
        }
        return excess < 0 ? Fault.SHORT : compare(note.stream());
    }

    boolean complete() {
        return wholeStreams == planned.size();
    }

    int wholeStreams() {
        return wholeStreams;
    }

    long wholeBytes() {
        return wholeBytes;
    }

    private @Nullable Fault compare(int stream) {
        Digest atSource = sent.get(stream);
        Digest atEnd = arrived.get(stream);
        if (atSource == null || atEnd == null) {
            return null;
        }
        if (!atSource.equals(atEnd)) {
            return atEnd.bytes() < planned.get(stream).bytes() ? Fault.SHORT : Fault.CHANGED;
        }
        wholeStreams++;
        wholeBytes += atEnd.bytes();
        return null;
    }
}
