package dev.tollgate.spark.files;

import static java.util.Objects.requireNonNull;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.settings.Settings;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javassist.util.proxy.ProxyFactory;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.AbstractFileSystem;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.util.ReflectionUtils;
import org.apache.spark.SparkEnv;
import org.apache.spark.deploy.SparkHadoopUtil;
import org.jspecify.annotations.Nullable;

/**
 * Checks what the driver or a task changes through Hadoop's file systems, with no plan: users' own code does.
 * Callers cast a file system to its class, so Hadoop is given a subclass of each in place of a wrapper. No setting names those,
 * since they are made as the process runs.
 */
final class GuardedFileSystems {
    /** Each changes all the paths that it is given. An empty folder holds no rows, so it may be made or deleted. */
    private static final Set<String> CHANGES = Set.of(
            "create",
            "createFile",
            "createNonRecursive",
            "append",
            "appendFile",
            "concat",
            "truncate",
            "rename",
            "createInternal",
            "renameInternal",
            "delete",
            "setTimes",
            "moveFromLocalFile");

    private static final String COPY = "copyFromLocalFile";
    private static final Map<Class<?>, Class<?>> SUBCLASSES = new ConcurrentHashMap<>();

    /** The subclasses outlive an application, and the next one may lack the extension. */
    private record Guard(SparkEnv env, Folders folders) {}

    private static volatile @Nullable Guard guard;

    private GuardedFileSystems() {}

    /** Before each task. A local master's executor is the driver, which has its guard. */
    static synchronized void addToExecutor() {
        if (guard == null) {
            SparkEnv env = SparkEnv.get();
            addTo(
                    env,
                    SparkHadoopUtil.get().newConfiguration(env.conf()),
                    Settings.of(env.conf()).folders());
        }
    }

    @SuppressWarnings("unchecked")
    static void addTo(SparkEnv env, Configuration conf, Folders folders) {
        guard = new Guard(env, folders);
        addToNamed(conf, "^fs\\.[^.]+\\.impl$", ReflectionUtils.class);
        addToNamed(
                conf,
                "^fs\\.AbstractFileSystem\\.[^.]+\\.impl$",
                AbstractFileSystem.class,
                URI.class,
                Configuration.class);
        // Hadoop loads its list at the first call.
        Failable.run(() -> FileSystem.getFileSystemClass("file", null));
        Map<String, Class<?>> byScheme = (Map<String, Class<?>>) staticField(FileSystem.class, "SERVICE_FILE_SYSTEMS");
        byScheme.replaceAll((scheme, plain) -> guarded(plain));

        // Whoever holds one of the old ones may go on using it, so they are not closed.
        Object cache = staticField(FileSystem.class, "CACHE");
        synchronized (cache) {
            var made = ((Map<?, FileSystem>) Failable.get(() -> FieldUtils.readField(cache, "map", true))).values();
            made.forEach(Failable.asConsumer(GuardedFileSystems::addToEarly));
            made.removeIf(files -> SUBCLASSES.containsKey(files.getClass()));
        }
    }

    /** An instance keeps its class. A local one makes its changes through an inner one, which can be replaced. */
    private static void addToEarly(FileSystem files) throws IOException, ReflectiveOperationException {
        if (files instanceof LocalFileSystem local
                && !ProxyFactory.isProxyClass(local.getClass())
                && local.getRaw().getClass() == RawLocalFileSystem.class) {
            FileSystem plain = local.getRaw();
            var inner = (FileSystem)
                    guarded(plain.getClass()).getDeclaredConstructor().newInstance();
            inner.initialize(plain.getUri(), plain.getConf());
            inner.setWorkingDirectory(plain.getWorkingDirectory());
            FieldUtils.writeField(local, "fs", inner, true);
        }
    }

    /** Each session and task looks a setting's class up with a loader of its own, but Hadoop keeps one constructor for the class. */
    @SuppressWarnings("unchecked")
    private static void addToNamed(Configuration conf, String settings, Class<?> maker, Class<?>... parameters) {
        var constructors = (Map<Class<?>, Constructor<?>>) staticField(maker, "CONSTRUCTOR_CACHE");
        for (String name : conf.getValByRegex(settings).values()) {
            try {
                Class<?> plain = conf.getClassByName(name.trim());
                Constructor<?> subclass = guarded(plain).getDeclaredConstructor(parameters);
                subclass.setAccessible(true);
                constructors.put(plain, subclass);
            } catch (ClassNotFoundException | NoSuchMethodException | NoClassDefFoundError absent) {
                // Hadoop's defaults name file systems that few installations have.
            }
        }
    }

    @SuppressWarnings("deprecation") // Hadoop makes the instances, so the handler must be the class's.
    private static Class<?> guarded(Class<?> plain) {
        if (ProxyFactory.isProxyClass(plain) || Modifier.isFinal(plain.getModifiers())) {
            return plain;
        }
        return SUBCLASSES.computeIfAbsent(plain, absent -> {
            ProxyFactory subclass = new ProxyFactory();
            subclass.setSuperclass(plain);
            subclass.setFilter(method ->
                    CHANGES.contains(method.getName()) || method.getName().equals(COPY));
            subclass.setHandler(GuardedFileSystems::call);
            return subclass.createClass();
        });
    }

    private static Object call(Object files, Method method, Method plain, Object[] arguments) throws Throwable {
        Guard current = guard;
        if (current != null && !current.env.isStopped()) {
            List<Path> paths = Stream.of(arguments)
                    .filter(Path.class::isInstance)
                    .map(Path.class::cast)
                    .toList();
            for (Path path : paths.subList(method.getName().equals(COPY) ? paths.size() - 1 : 0, paths.size())) {
                if (files instanceof AbstractFileSystem ofContext) {
                    current.folders.checkChange(ofContext.makeQualified(path));
                } else {
                    check(method, (FileSystem) files, path, current.folders);
                }
            }
        }
        try {
            return plain.invoke(files, arguments);
        } catch (InvocationTargetException failed) {
            throw requireNonNull(failed.getCause());
        }
    }

    private static void check(Method method, FileSystem files, Path path, Folders folders) throws IOException {
        try {
            folders.checkChange(files.makeQualified(path));
        } catch (PlacementException refusal) {
            if (!method.getName().equals("delete")
                    || (files.exists(path) && files.listFiles(path, true).hasNext())) {
                throw refusal;
            }
        }
    }

    private static Object staticField(Class<?> owner, String name) {
        return Failable.get(() -> FieldUtils.readStaticField(owner, name, true));
    }
}
