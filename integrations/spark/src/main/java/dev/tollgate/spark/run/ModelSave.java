package dev.tollgate.spark.run;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Residency;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.Path;
import org.apache.spark.SparkEnv;
import org.apache.spark.util.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Undoes the save of an MLlib model if one of its writes is refused. MLlib deletes the old model first, and then makes a write
 * for each part. Nothing marks the end of a save, so the copy of the old model is kept on the driver's own disk, until the
 * thread's next write elsewhere or the application's end.
 *
 * <p>A user's own Python writer has parts that nothing names, so what follows it may or may not belong to the save. Neither model
 * may be lost then, and not every refusal passes this class. So before PySpark deletes a model, a lasting copy is made beside it.
 * A write into the model's folder waits for room.
 */
public final class ModelSave {
    private static final Logger LOG = LoggerFactory.getLogger(ModelSave.class);

    /** Spark's readers skip such a name. */
    private static final String OLD_MODEL = "_replaced-";

    /** MLlib is not on every class path. */
    private static final String WRITER = "org.apache.spark.ml.util.MLWriter";

    private static final String OVERWRITE = "org.apache.spark.ml.util.FileSystemOverwrite";

    /** Between that class and this one are a file system and its guard. */
    private static final int MOST_FRAMES_TO_OVERWRITE = 12;

    private static final ThreadLocal<ModelSave> LAST = new ThreadLocal<>();

    /** What a query of the saving thread is to the save. */
    private enum Role {
        PART,
        LIKELY_PART,
        OTHER
    }

    private final FileSystem files;
    private final Path model;
    private final ModelCopies copies;

    /** It has a folder of the model's name, unless there was none before. */
    private final File backup =
            Utils.createTempDir(Utils.getLocalDir(SparkEnv.get().conf()), "model");

    /** Whether PySpark makes the calls for the parts, so that the stack does not show them to be one save. */
    private final boolean fromPython;

    /** It is deleted only once the old model is back at its path, since nothing shows that the new one is whole. */
    private @Nullable Path lastingCopy;

    private @Nullable Role running;
    private boolean hasWritten;

    /** Whether the model that is being saved within this one is known to belong to it. */
    private boolean innerIsPart = true;

    private ModelSave(FileSystem files, Path model, boolean fromPython) {
        this.files = files;
        this.model = model;
        this.fromPython = fromPython;
        copies = new ModelCopies(files, model);
    }

    /** A save, and that of each model within it, begins by asking whether its folder exists. */
    public static void beforeAnyLookAt(FileSystem files, Path path, Folders folders) {
        if (!isAskedByMllib()) {
            return;
        }
        long writers = writersOnStack();
        ModelSave last = LAST.get();
        if (last == null || !last.goesOnWith(path, writers > 1)) {
            forget();
            folders.checkWrite(path, Residency.ANYWHERE);
            ModelSave save = new ModelSave(files, path, writers == 0);
            save.copyOldModel(folders);
            LAST.set(save);
        }
    }

    /** Runs a write to that folder. */
    public static <T> T undoneOnRefusal(Path folder, Supplier<T> write) {
        ModelSave save = LAST.get();
        if (save == null) {
            return write.get();
        }
        Role role = save.hasPart(folder, writersOnStack() > 0)
                ? Role.PART
                : save.mayHavePart(folder) ? Role.LIKELY_PART : Role.OTHER;
        T result = save.run(role, write);
        save.hasWritten |= role != Role.OTHER;
        // A Python writer that has made nothing of its model yet is not done.
        if (role == Role.OTHER && (save.hasWritten || !save.fromPython || save.exists(save.model))) {
            forget();
        }
        return result;
    }

    /** Runs anything else that can be refused, since a Python writer may make any query between its writes. */
    public static <T> T keptOnRefusal(Supplier<T> query) {
        ModelSave save = LAST.get();
        return save == null
                ? query.get()
                : save.run(writersOnStack() > 0 && !save.fromPython ? Role.PART : Role.OTHER, query);
    }

    /** Whether this thread's query must wait for room, since a refusal could leave half a model. */
    static boolean cannotBeUndone() {
        ModelSave save = LAST.get();
        return save != null && save.running == Role.LIKELY_PART;
    }

    /** A query within another has the outer one's role. */
    private <T> T run(Role role, Supplier<T> query) {
        if (running != null) {
            return query.get();
        }
        running = role;
        try {
            return query.get();
        } catch (Exception fault) {
            if (ExceptionUtils.indexOfType(fault, PlacementException.class) >= 0) {
                afterRefusal(role, fault);
            }
            throw fault;
        } finally {
            running = null;
        }
    }

    /** False for the save of a model that needs a copy of its own. */
    private boolean goesOnWith(Path inner, boolean withinWriter) {
        if (hasWritten && !withinWriter && inner.equals(model)) {
            return false;
        }
        innerIsPart = hasPart(inner, withinWriter);
        return innerIsPart || (mayHavePart(inner) && !exists(inner));
    }

    private boolean mayHavePart(Path folder) {
        if (!fromPython || !holds(folder)) {
            return false;
        }
        PythonParts parts = PythonParts.of(files, model);
        return !parts.areKnown() || parts.around(folder).isPresent();
    }

    /** A later write into the folder of a finished model must not undo its save, so a part from Python must be one that it lacks. */
    private boolean hasPart(Path folder, boolean withinWriter) {
        return holds(folder)
                && ((withinWriter && innerIsPart)
                        || hasNothingFromPython()
                        || (fromPython && PythonParts.of(files, model).lackThatOf(folder)));
    }

    private boolean hasNothingFromPython() {
        return fromPython && !hasWritten && !exists(model);
    }

    private boolean holds(Path folder) {
        return Folder.normal(folder).startsWith(Folder.normal(model));
    }

    private void copyOldModel(Folders folders) {
        try {
            if (exists(model)) {
                copies.checkHardLinks(folders);
                copies.copyTo(oldModel());
                if (fromPython) {
                    lastingCopy = copyBesideModel(folders);
                }
            }
        } catch (IOException | PlacementException fault) {
            FileUtil.fullyDelete(backup);
            throw new PlacementException(
                    "Tollgate cannot keep a copy of " + model + " to put back after a refusal. Save to a new path. "
                            + fault,
                    fault);
        }
    }

    /** The copy gets its name only when it is whole. */
    private Path copyBesideModel(Folders folders) throws IOException {
        String id = UUID.randomUUID().toString();
        Path partial = new Path(model.getParent(), "_copying-" + id);
        Path whole = new Path(model.getParent(), OLD_MODEL + id);
        Path name = new Path(null, null, "./" + model.getName());
        folders.checkWrite(whole, folders.residencyUnder(model));
        try {
            copies.copyTo(new Path(partial, name));
            if (!files.rename(partial, whole)) {
                throw new IOException("It could not make " + whole + ".");
            }
        } finally {
            files.delete(partial, true);
        }
        LOG.warn("The model that was at {} is kept in {}. Delete that once the new one is saved.", model, whole);
        return whole;
    }

    /** An interrupt may be why the write failed. */
    private void afterRefusal(Role role, Exception refusal) {
        boolean interrupted = Thread.interrupted();
        try {
            if (role == Role.PART || hasNothingFromPython()) {
                files.delete(model, true);
                putOldModelBack();
            } else if (lastingCopy != null) {
                throw new PlacementException(
                        refusal.getMessage() + " If this was part of the save of " + model
                                + ", that model is incomplete. The one that it replaces is kept in " + lastingCopy
                                + ".",
                        refusal);
            }
        } catch (IOException fault) {
            LAST.remove();
            throw new PlacementException(
                    refusal.getMessage() + " The old model could not be put back. Until the application ends, it is in "
                            + oldModel() + ". " + fault,
                    refusal);
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void putOldModelBack() throws IOException {
        if (Files.exists(oldModel().toPath(), LinkOption.NOFOLLOW_LINKS)) {
            copies.copyFrom(oldModel());
        }
        if (lastingCopy != null && exists(model)) {
            files.delete(lastingCopy, true);
        }
        forget();
    }

    private File oldModel() {
        return new File(backup, model.getName());
    }

    private boolean exists(Path path) {
        return Failable.getAsBoolean(() -> files.exists(path));
    }

    private static void forget() {
        ModelSave last = LAST.get();
        if (last != null) {
            LAST.remove();
            FileUtil.fullyDelete(last.backup);
        }
    }

    /** This class's own questions pass the guard too, and then have two of its frames above MLlib's. */
    private static boolean isAskedByMllib() {
        List<String> callers = StackWalker.getInstance()
                .walk(frames -> frames.limit(MOST_FRAMES_TO_OVERWRITE)
                        .filter(frame -> frame.getClassName().equals(OVERWRITE)
                                || frame.getMethodName().equals("beforeAnyLookAt"))
                        .map(StackWalker.StackFrame::getClassName)
                        .toList());
        return callers.indexOf(OVERWRITE) == 1;
    }

    private static long writersOnStack() {
        return StackWalker.getInstance()
                .walk(frames -> frames.filter(frame -> frame.getClassName().equals(WRITER))
                        .count());
    }
}
