package dev.tollgate.sparktrial;

import dev.tollgate.ports.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** A standalone master, and a worker at each site. A site is a loopback address, or a network namespace. */
final class SparkCluster {
    private final Processes processes;
    private final Function<String, List<String>> enter;
    private final String subnet;
    private final String master;
    private final Map<String, Process> workers = new HashMap<>();

    SparkCluster(Processes processes) throws IOException {
        this(processes, List.of());
    }

    /** {@code prefix} comes before each process's command. */
    SparkCluster(Processes processes, List<String> prefix) throws IOException {
        this(processes, site -> prefix, "127.0.0.");
    }

    /** {@code enter} gives the words that run a command at a site. */
    SparkCluster(Processes processes, Function<String, List<String>> enter, String subnet) throws IOException {
        this.processes = processes;
        this.enter = enter;
        this.subnet = subnet;
        int port = Ports.free();
        master = "spark://" + host(Lake.HOME) + ":" + port;
        daemon("master.Master", Lake.HOME, "--port", port);
        for (String site : Lake.SITES) {
            startWorker(site);
        }
    }

    static String host(String subnet, String site) {
        return subnet + (11 + Lake.SITES.indexOf(site));
    }

    String host(String site) {
        return host(subnet, site);
    }

    void startWorker(String site) throws IOException {
        workers.put(
                site,
                daemon(
                        "worker.Worker",
                        site,
                        "--cores",
                        Estate.CORES,
                        "--memory",
                        "2g",
                        "--work-dir",
                        processes.folder.resolve("work-" + site),
                        master));
    }

    /** An application that wants only three executors would otherwise get them all from the first two workers. */
    void awaitWorkers() throws Exception {
        Path log = processes.folder.resolve("master.Master-" + Lake.HOME + ".log");
        Processes.awaitStart(
                "the workers",
                () -> Lake.SITES.stream()
                        .map(site -> "Registering worker " + host(site))
                        .allMatch(Files.readString(log)::contains));
    }

    void killWorker(String site) {
        Processes.kill(workers.get(site));
    }

    /** As a cloud does before it takes a machine back. */
    void decommissionWorker(String site) {
        Processes.run("bash", "-c", "kill -PWR " + workers.get(site).pid());
    }

    /** A driver at the home site. It returns once every site has its executor. */
    Analyst analyst(String name, Lake lake, Map<String, String> more) throws Exception {
        Analyst analyst = new Analyst(driver(name, Driver.class, more));
        analyst.awaitExecutors();
        lake.attach(analyst);
        return analyst;
    }

    DriverProcess driver(String name, Class<?> main, Map<String, String> more) throws IOException {
        HostViews views = new HostViews(processes, more);
        Map<String, String> settings = settings(more);
        settings.putAll(views.ofExecutors(name, this::host));
        List<String> prefix = new ArrayList<>(enter.apply(Lake.HOME));
        prefix.addAll(views.ofDriver(name));
        return new DriverProcess(processes, name, prefix, host(Lake.HOME), settings, main);
    }

    /** Those, and what a driver needs in order to use this cluster. */
    Map<String, String> settings(Map<String, String> more) {
        Map<String, String> settings = new TreeMap<>(more);
        settings.put("spark.master", master);
        settings.merge(
                "spark.executor.extraClassPath",
                processes.target().resolve("classes") + ":" + processes.extension(),
                (given, own) -> own + ":" + given);
        settings.putIfAbsent("spark.executor.extraJavaOptions", "-XX:+UseSerialGC");
        return settings;
    }

    private Process daemon(String main, String site, Object... more) throws IOException {
        List<Object> arguments = new ArrayList<>(List.of(
                "-XX:TieredStopAtLevel=1",
                "-Dspark.master.rest.enabled=false",
                "-Dspark.decommission.enabled=true",
                "org.apache.spark.deploy." + main,
                "--host",
                host(site),
                "--webui-port",
                0));
        arguments.addAll(List.of(more));
        return processes.start(processes.java(main + "-" + site, enter.apply(site), host(site), arguments));
    }
}
