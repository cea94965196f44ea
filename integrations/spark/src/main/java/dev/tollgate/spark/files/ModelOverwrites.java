package dev.tollgate.spark.files;

import dev.tollgate.spark.PlacementException;
import java.lang.reflect.Field;
import java.util.function.BiConsumer;
import javassist.CannotCompileException;
import javassist.ClassPool;
import javassist.CtClass;
import javassist.CtField;
import javassist.LoaderClassPath;
import javassist.NotFoundException;
import javassist.expr.ExprEditor;
import javassist.expr.MethodCall;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.spark.SparkEnv;

/**
 * Refuses to overwrite a saved MLlib model. MLlib deletes the old model before the first of its writes, any of which can be
 * refused, and nothing marks the end of a save.
 *
 * <p>Every writer, Python's too, deletes through one small class, which has no hook. So that class is loaded here, with a call
 * added before its delete. A subclass of the file system would miss one that is final, or that a session names later.
 */
final class ModelOverwrites {
    private static final String WRITER = "org.apache.spark.ml.util.MLWriter";
    private static final String DELETER = "org.apache.spark.ml.util.FileSystemOverwrite";

    /** A field, since MLlib's class loader may not see the extension's classes. */
    private static final String HOOK = "beforeDelete";

    private ModelOverwrites() {}

    /** The class outlives an application, and the next one may lack the extension. */
    static void refuseIn(SparkEnv application) {
        Class<?> writer;
        try {
            writer = Class.forName(WRITER, false, ModelOverwrites.class.getClassLoader());
        } catch (ClassNotFoundException noMllib) {
            return;
        }
        BiConsumer<FileSystem, Path> check = (files, model) -> {
            if (!application.isStopped() && Failable.get(() -> files.listStatus(model)).length > 0) {
                throw new PlacementException("Tollgate does not overwrite " + model + ", since MLlib deletes the old"
                        + " model before the save is admitted. Save to a new path, and then delete the old one.");
            }
        };
        try {
            hook(writer).set(null, check);
        } catch (ReflectiveOperationException | NotFoundException | CannotCompileException fault) {
            throw new PlacementException(
                    "Tollgate cannot keep MLlib from deleting a model. Start the SparkSession before you save one.",
                    fault);
        }
    }

    private static Field hook(Class<?> writer)
            throws ReflectiveOperationException, NotFoundException, CannotCompileException {
        ClassPool classes = new ClassPool();
        classes.appendClassPath(new LoaderClassPath(writer.getClassLoader()));
        CtClass deleter = classes.get(DELETER);
        deleter.addField(CtField.make("public static volatile java.util.function.BiConsumer " + HOOK + ";", deleter));
        deleter.getDeclaredMethod("handleOverwrite").instrument(new ExprEditor() {
            @Override
            public void edit(MethodCall call) throws CannotCompileException {
                if (call.getMethodName().equals("delete")) {
                    call.replace(HOOK + ".accept($0, $1); $_ = $proceed($$);");
                }
            }
        });
        try {
            return deleter.toClass(writer).getField(HOOK);
        } catch (LinkageError loaded) {
            // It has the field if an earlier application of this process loaded it here.
            return Class.forName(DELETER, false, writer.getClassLoader()).getField(HOOK);
        }
    }
}
