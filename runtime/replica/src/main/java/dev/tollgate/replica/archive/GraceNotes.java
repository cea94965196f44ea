package dev.tollgate.replica.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tollgate.formats.Json;
import dev.tollgate.objects.ObjectInfo;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.objects.StoreException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The archive's side of a generation's {@link Grace}. A stored format.
 *
 * <pre>
 * GENERATION/grace/period.json    how long one look lets the cell go on. Its first leader fixes that.
 * GENERATION/grace/binding.json   written once the log binds every leader to it
 * GENERATION/grace/withheld       written by a restore, with a random text. While it is there, a look gives no grace.
 * GENERATION/grace/outwaited      that text, once the restore has waited for the whole period
 * GENERATION/grace/readers/REPLICA/PLACE   the store in which that replica looks. A mark in any other never reaches it.
 * </pre>
 */
public final class GraceNotes {
    private static final Logger LOG = LoggerFactory.getLogger(GraceNotes.class);
    private static final String PERIOD = "period.json";
    private static final String BINDING = "binding.json";
    private static final String WITHHELD = "withheld";
    private static final String OUTWAITED = "outwaited";
    private static final String READERS = "readers/";

    enum Verdict {
        GIVEN,
        WITHHELD,
        NOT_BEGUN
    }

    private record Period(int seconds) {}

    /** The second is the most that was left of any lease which had been promised without regard to the grace. */
    public record Binding(int graceS, int earlierLeasesS) {}

    private final ObjectStore store;
    private final String folder;

    /** {@code prefix} is the generation's. */
    public GraceNotes(ObjectStore store, String prefix) {
        this.store = store;
        folder = prefix + "grace/";
    }

    /** Returns the period in force, which may be an earlier leader's. */
    int propose(int seconds) throws IOException {
        RestoreNotes.putOnce(store, folder + PERIOD, Json.bytes(new Period(seconds)));
        return periodS();
    }

    int periodS() throws IOException {
        return Json.parseReply(store.read(store.head(folder + PERIOD)), Period.class)
                .seconds();
    }

    /** One listing shows both notes, since an empty or foreign store lacks a restore's mark too. */
    Verdict lookAs(String replica) throws IOException {
        List<String> keys = store.listAll(folder).stream().map(ObjectInfo::key).toList();
        if (!keys.contains(folder + PERIOD)) {
            return Verdict.NOT_BEGUN;
        }
        try {
            noteReader(folder + READERS + replica + "/", keys);
        } catch (IOException fault) {
            // A store that is full still gives grace. The next look tries again.
            LOG.debug("The archive cannot note that {} reads it: {}", replica, fault.toString());
        }
        return keys.contains(folder + WITHHELD) ? Verdict.WITHHELD : Verdict.GIVEN;
    }

    /** After a move of the archive, the note that was copied with it is replaced. */
    private void noteReader(String ownFolder, List<String> keys) throws IOException {
        String place = place();
        String note = ownFolder + nameOf(place);
        if (!keys.contains(note)) {
            RestoreNotes.putOnce(store, note, place.getBytes(UTF_8));
        }
        for (String key : keys) {
            if (key.startsWith(ownFolder) && !key.equals(note)) {
                store.delete(key);
            }
        }
    }

    /** By replica, whether this is the store in which it last looked. Replicas of 0.6.0 leave no note. */
    public Map<String, Boolean> readers() throws IOException {
        String here = nameOf(place());
        Map<String, Boolean> readers = new TreeMap<>();
        for (ObjectInfo note : store.listAll(folder + READERS)) {
            String[] parts = note.key().substring((folder + READERS).length()).split("/", 2);
            readers.merge(parts[0], parts.length == 2 && parts[1].equals(here), Boolean::logicalAnd);
        }
        return readers;
    }

    private String place() throws IOException {
        return store.placeOf(folder + PERIOD);
    }

    private static String nameOf(String place) {
        return UUID.nameUUIDFromBytes(place.getBytes(UTF_8)).toString();
    }

    void bind(int earlierLeasesS) throws IOException {
        RestoreNotes.putOnce(store, folder + BINDING, Json.bytes(new Binding(periodS(), earlierLeasesS)));
    }

    /** Null if some leader may go on for ever without its archive. */
    public @Nullable Binding binding() throws IOException {
        String text = read(BINDING);
        return text == null ? null : Json.parseReply(text.getBytes(UTF_8), Binding.class);
    }

    /** Returns the mark's text, which stays the same for as long as no grace is given. */
    public String withhold() throws IOException {
        RestoreNotes.putOnce(
                store, folder + WITHHELD, UUID.randomUUID().toString().getBytes(UTF_8));
        return new String(store.read(store.head(folder + WITHHELD)), UTF_8);
    }

    /** Call it a whole period after {@link #withhold} returned that. If the mark has been lifted since, it has no effect. */
    public void noteOutwaited(String mark) throws IOException {
        if (mark.equals(read(WITHHELD)) && !isOutwaited()) {
            store.delete(folder + OUTWAITED);
            RestoreNotes.putOnce(store, folder + OUTWAITED, mark.getBytes(UTF_8));
        }
    }

    /** Whether the generation promises nothing any more, and all that it promised within its grace has run out. */
    public boolean isOutwaited() throws IOException {
        String mark = read(OUTWAITED);
        return mark != null && mark.equals(read(WITHHELD));
    }

    /** Lets a cell that was not lost after all go on. */
    public void lift() throws IOException {
        store.delete(folder + WITHHELD);
        store.delete(folder + OUTWAITED);
    }

    private @Nullable String read(String name) throws IOException {
        try {
            return new String(store.read(store.head(folder + name)), UTF_8);
        } catch (StoreException fault) {
            if (fault.kind() != StoreException.Kind.MISSING) {
                throw fault;
            }
            return null;
        }
    }
}
