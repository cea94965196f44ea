import dev.tollgate.formats.*;
import dev.tollgate.model.*;
import dev.tollgate.placement.*;
import dev.tollgate.pricing.Policies;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

/** One cell, the real planner, and decisions that take no time. Workloads are NAME-SEED[:load[:time[:gb]]]. */
public class Lab {
    record Work(String name, String family, Estate estate, List<TraceLine> lines) {}
    record Result(double refused, double work, double usd) {
        public String toString() { return String.format("%6.3f %4.1f %6.0f", refused, work, usd); }
    }
    static final Map<String, Work> WORKS = new ConcurrentHashMap<>();
    static final Map<String, Result> CHEAPEST = new ConcurrentHashMap<>();
    static final ThreadLocal<double[]> TRUTH = ThreadLocal.withInitial(() -> new double[1]);
    /** Refusals, work and bill to aim for, over cheapest's. */
    static final Map<String, double[]> AIMS = Map.ofEntries(
        Map.entry("alibaba", new double[] {.26, .89, .70}), Map.entry("facebook", new double[] {.74, .82, .99}),
        Map.entry("lcg", new double[] {.72, .955, .94}), Map.entry("ctc", new double[] {.70, .955, .94}),
        Map.entry("facebook-light", new double[] {1, .99, 1.08}), Map.entry("day", new double[] {.146, 1.0, .8}),
        Map.entry("ocean", new double[] {.6, .98, .9}), Map.entry("storm", new double[] {.56, .98, .8}),
        Map.entry("tail", new double[] {.034, .93, .8}), Map.entry("calm", new double[] {1, 1, 1.02}), Map.entry("wide", new double[] {.2, 1, .8}));

    static Work work(String spec) {
        Work known = WORKS.get(spec);
        if (known != null) return known;
        try {
            String[] p = spec.split(":");
            Work w;
            if (p.length == 1) {
                Path dir = Path.of(System.getProperty("workloads", "../w"), spec);
                w = new Work(spec, spec.substring(0, spec.lastIndexOf('-')), Estate.of(Documents.read(dir.resolve("topology.json"), Topology.class)), TraceReader.readAll(dir.resolve("trace.jsonl")));
            } else {
                Work b = work(p[0]);
                double load = Double.parseDouble(p[1]), time = p.length > 2 ? Double.parseDouble(p[2]) : 1, gb = p.length > 3 ? Double.parseDouble(p[3]) : 1;
                int most = p.length > 4 ? Integer.parseInt(p[4]) * 1000 : Integer.MAX_VALUE;
                w = new Work(spec, b.family, b.estate, b.lines.stream().limit(most).map(l -> {
                    Query q = l.query();
                    if (time != 1 || gb != 1) q = scaled(q, time, gb);
                    return new TraceLine(l.atS() * time / load, l.runsS() * time, q);
                }).toList());
            }
            WORKS.put(spec, w);
            return w;
        } catch (Exception e) { throw new RuntimeException(e); }
    }

    static Query scaled(Query q, double time, double gb) {
        return new Query(q.id(), q.durationS() * time, q.value(), q.tenant(), q.labels(), q.resultSite(), 0, null, 30, null, false,
            q.inputs().stream().map(i -> new Input(i.name(), i.sites(), i.gb() * time * gb, i.cores(), i.outputGb() * time * Math.min(1, gb), i.splittable(), i.group(), i.allowedSites())).toList());
    }

    static final class Room implements AvailableCapacity {
        final long[] cap, used;
        Room(Estate e) { cap = IntStream.range(0, e.resourceCount()).mapToLong(r -> e.resource(r).capacity()).toArray(); used = new long[cap.length]; }
        public long capacity(int r) { return cap[r]; }
        public long used(int r) { return used[r]; }
        public long free(int r) { return cap[r] - used[r]; }
        public boolean reachable(int r) { return true; }
        void add(Estate e, Placement p, int sign) {
            p.reserved().millicores().forEach((n, a) -> used[e.resourceIndex(n)] += sign * a);
            p.reserved().kbps().forEach((n, a) -> used[e.resourceIndex(n)] += sign * a);
        }
    }
    record Running(double end, Query q, Placement p) {}

    static Result run(Work w, Policy policy) {
        Pricing pricing = policy.start(w.estate, 0);
        Planner planner = pricing.newPlanner();
        Room room = new Room(w.estate);
        PriorityQueue<Running> running = new PriorityQueue<>(Comparator.comparingDouble(Running::end));
        double value = 0, refused = 0, work = 0, done = 0, usd = 0, tick = 0;
        double[] truth = TRUTH.get();
        List<TraceLine> lines = w.lines;
        double window = pricing instanceof Trial t ? t.window : 0;
        for (int i = 0; i < lines.size(); ) {
            int j = i + 1;
            while (window > 0 && j < lines.size() && lines.get(j).atS() <= lines.get(i).atS() + window) j++;
            double now = lines.get(j - 1).atS();
            while (true) {
                double end = running.isEmpty() ? 1e18 : running.peek().end;
                if (tick <= now && tick < end) { pricing.advance(room, tick); tick += 0.5; }
                else if (end <= now) { Running r = running.poll(); room.add(w.estate, r.p, -1); pricing.released(r.q, r.p, r.end); }
                else break;
            }
            List<TraceLine> batch = lines.subList(i, j);
            if (j > i + 1) { batch = new ArrayList<>(batch); batch.sort(Comparator.comparingDouble(l -> l.query().cores() * pricing.expectedS(l.query()) / l.query().value())); }
            i = j;
            for (TraceLine l : batch) {
                Query q = l.query();
                truth[0] = l.runsS();
                value += q.value();
                work += q.cores() * l.runsS();
                pricing.offered(q, q.value(), now);
                Verdict v = planner.plan(q, q.value(), room);
                pricing.planned(q, q.value(), v, now);
                if (v instanceof Verdict.Place p) {
                    Placement pl = p.admission().placement();
                    room.add(w.estate, pl, 1);
                    pricing.admitted(q, pl, now);
                    running.add(new Running(now + l.runsS() + 0.15, q, pl));
                    done += q.cores() * l.runsS();
                    usd += pl.usd();
                } else {
                    refused += q.value();
                    pricing.refused(q, q.value(), ((Verdict.Refuse) v).rejection(), now);
                }
            }
        }
        return new Result(100 * refused / value, 100 * done / work, usd);
    }

    static Result cheapest(String spec) {
        Result r = CHEAPEST.get(spec);
        if (r == null) CHEAPEST.put(spec, r = run(work(spec), Policies.named("cheapest")));
        return r;
    }

    static double soft(double x, double width) { return x > 30 * width ? x : width * Math.log1p(Math.exp(x / width)); }

    /** Lower is better: the log of the refusals over the aim, with penalties for too little work or too large a bill. */
    static double loss(String spec, Result r) {
        Result c = cheapest(spec);
        String family = work(spec).family;
        double[] aim = AIMS.get(family);
        boolean varied = spec.contains(":") && !spec.contains(":1:1:1");
        double weight = switch (family) { case "day", "storm" -> .8; case "tail" -> .5; case "alibaba" -> .8; default -> 1; };
        double floor = varied ? Math.max(.9, Math.min(aim[1], .95)) : aim[1], cap = varied ? Math.max(1, aim[2]) : aim[2];
        if (family.equals("facebook")) floor = aim[1];
        return weight * Math.log((r.refused + .1) / (aim[0] * c.refused + .1))
            + 4 * soft(floor - r.work / c.work, .008) + 1.0 * soft(Math.log((r.usd + 20) / (cap * c.usd + 20)), .02)
            - .15 * (r.work / c.work - floor) + .03 * Math.log((r.usd + 20) / (cap * c.usd + 20));
    }

    static Policy policy(String spec) {
        if (Policies.names().contains(spec)) return Policies.named(spec);
        Map<String, Double> p = params(spec);
        return (e, c) -> new Trial(e, p);
    }

    static Map<String, Double> params(String spec) {
        Map<String, Double> p = new LinkedHashMap<>();
        for (String kv : spec.trim().split("[,\\s]+")) {
            if (kv.contains("=")) p.put(kv.split("=")[0], Double.parseDouble(kv.split("=")[1]));
            else try { p.putAll(params(Files.readString(Path.of("p", kv)))); } catch (Exception e) { throw new RuntimeException(e); }
        }
        return p;
    }

    static String text(Map<String, Double> p) {
        return p.entrySet().stream().map(e -> e.getKey() + "=" + new java.math.BigDecimal(e.getValue()).round(new java.math.MathContext(3)).stripTrailingZeros().toPlainString()).collect(Collectors.joining(","));
    }

    static void compare(List<String> specs, List<String> policies, boolean brief) {
        specs.parallelStream().forEach(Lab::cheapest);
        Map<String, CompletableFuture<Result>> all = new HashMap<>();
        for (String p : policies) for (String s : specs) all.put(p + s, CompletableFuture.supplyAsync(() -> run(work(s), policy(p))));
        Map<String, List<String>> groups = new LinkedHashMap<>();
        for (String s : specs) groups.computeIfAbsent(brief ? work(s).family : s, k -> new ArrayList<>()).add(s);
        System.out.println("  loss | " + groups.keySet().stream().map(g -> String.format("%-18s", g)).collect(Collectors.joining(" | ")));
        for (String p : policies) {
            StringBuilder row = new StringBuilder();
            for (List<String> g : groups.values()) {
                double a = 0, b = 0, c = 0;
                for (String s : g) { Result r = all.get(p + s).join(); a += r.refused; b += r.work; c += r.usd; }
                row.append(" | ").append(new Result(a / g.size(), b / g.size(), c / g.size()));
            }
            System.out.printf("%6.3f%s  %s%n", specs.stream().mapToDouble(s -> loss(s, all.get(p + s).join())).average().orElse(0), row, p);
        }
    }

    /** An evolution strategy in the logs of the named numbers. Each generation draws one workload from each line of the suite. */
    static void tune(String start, List<String> names, List<List<String>> suite, double seconds, double sigma, String out) throws Exception {
        Map<String, Double> base = params(start);
        int n = names.size(), lambda = 16, mu = 8;
        double[] mean = names.stream().mapToDouble(k -> Math.log(base.get(k))).toArray(), avg = mean.clone();
        double[] sd = new double[n];
        for (int i = 0; i < n; i++) sd[i] = sigma * Trial.step(names.get(i));
        double[] sd0 = sd.clone();
        Random random = new Random(out.hashCode());
        long stop = System.nanoTime() + (long) (seconds * 1e9);
        for (int gen = 0; System.nanoTime() < stop; gen++) {
            List<String> specs = suite.stream().map(l -> l.get(random.nextInt(l.size()))).toList();
            specs.parallelStream().forEach(Lab::cheapest);
            double[][] z = new double[lambda][n];
            for (int k = 0; k < lambda; k++) for (int i = 0; i < n; i++) z[k][i] = k % 2 == 0 ? random.nextGaussian() : -z[k - 1][i];
            List<List<CompletableFuture<Double>>> jobs = new ArrayList<>();
            for (double[] one : z) {
                Map<String, Double> p = new LinkedHashMap<>(base);
                for (int i = 0; i < n; i++) p.put(names.get(i), Math.exp(mean[i] + sd[i] * one[i]));
                jobs.add(specs.stream().map(s -> CompletableFuture.supplyAsync(() -> loss(s, run(work(s), (e, c) -> new Trial(e, p))))).toList());
            }
            double[] f = jobs.stream().mapToDouble(l -> l.stream().mapToDouble(CompletableFuture::join).average().orElse(0)).toArray();
            Integer[] order = IntStream.range(0, lambda).boxed().sorted(Comparator.comparingDouble(k -> f[k])).toArray(Integer[]::new);
            double total = 0;
            for (int k = 0; k < mu; k++) total += Math.log(mu + .5) - Math.log(k + 1);
            for (int i = 0; i < n; i++) {
                double move = 0, spread = 0;
                for (int k = 0; k < mu; k++) { double w = (Math.log(mu + .5) - Math.log(k + 1)) / total, x = z[order[k]][i]; move += w * x; spread += w * (x * x - 1); }
                mean[i] += sd[i] * move;
                sd[i] = Math.min(1.5 * sd0[i], sd[i] * Math.exp(.08 * spread - .008));
                avg[i] += .3 * (mean[i] - avg[i]);
            }
            Map<String, Double> p = new LinkedHashMap<>(base);
            for (int i = 0; i < n; i++) p.put(names.get(i), Math.exp(avg[i]));
            Files.writeString(Path.of("p", out), text(p) + "\n");
            System.out.printf("%d:%.3f ", gen, f[order[lambda / 2]]);
        }
        System.out.println("\n" + Files.readString(Path.of("p", out)));
    }

    static List<List<String>> suite(String name) throws Exception {
        Path file = Path.of("s", name);
        return (Files.exists(file) ? Files.readAllLines(file) : List.of(name)).stream().map(l -> List.of(l.trim().split("[ ,]+"))).toList();
    }

    public static void main(String[] a) throws Exception {
        if (a[0].equals("tune")) {
            List<String> names = a[2].equals("all") ? params(a[1]).entrySet().stream().filter(e -> e.getValue() > 0 && !e.getKey().startsWith("_")).map(Map.Entry::getKey).toList() : List.of(a[2].split(","));
            tune(a[1], names, suite(a[3]), Double.parseDouble(a[4]), Double.parseDouble(a[5]), a[6]);
        } else compare(suite(a[1]).stream().flatMap(List::stream).toList(), List.of(a).subList(2, a.length), a[0].equals("mean"));
        System.exit(0);
    }
}
