package dev.tollgate.server.usage;

import dev.tollgate.model.Actual;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** A history that grows on demand. One tenant has most queries, `run` is nearly unique, and some labels' keys are too. */
final class RandomHistory implements UsageIndex.Events {
    static final Instant START = Instant.ofEpochSecond(1_000_000);
    static final double USD_PER_GB = 0.25;
    static final List<String> KEYS = List.of("env", "job", "run", "late", "key7", "none");

    private static final List<String> SITES = List.of("a", "b", "c", "dd");

    final List<Event> events = new ArrayList<>();
    final Map<String, Event.Admit> admissions = new HashMap<>();
    long eventsRead;

    private final Random random;
    private final int tenants;
    private final List<String> held = new ArrayList<>();
    private long nowMs;

    RandomHistory(long seed, int tenants) {
        random = new Random(seed);
        this.tenants = tenants;
        List<Site> sites = SITES.stream().map(name -> new Site(name, "r", 1, 8)).toList();
        List<Link> links = IntStream.range(0, SITES.size())
                .mapToObj(site -> new Link(SITES.get(site), next(site), 10, USD_PER_GB, 5))
                .toList();
        events.add(new Event.Amend(1, START, ClusterConfig.found(new Topology(sites, links))));
    }

    @Override
    public List<Event> read(long after, int limit) {
        List<Event> page =
                List.copyOf(events.subList((int) after, (int) Math.min(events.size(), after + Math.min(limit, 23))));
        eventsRead += page.size();
        return page;
    }

    long lengthMs() {
        return nowMs + 1;
    }

    void grow(int count) {
        for (int made = 0; made < count; made++) {
            nowMs += random.nextInt(3) == 0 ? 0 : random.nextInt(2000);
            Instant time = START.plusMillis(nowMs - (random.nextInt(20) == 0 ? random.nextInt(3000) : 0));
            events.add(next(events.size() + 1L, time));
        }
    }

    private Event next(long seq, Instant time) {
        int kind = held.isEmpty() ? 99 : random.nextInt(100);
        if (kind < 36) {
            // The first never ends.
            int which = held.size() > 1 ? random.nextInt(1, held.size()) : -1;
            Actual actual = random.nextInt(4) > 0
                    ? null
                    : new Actual(random.nextBoolean() ? null : random.nextDouble(), 60.5, Map.of("a>b", 5000L));
            return which < 0
                    ? new Event.Fence(seq, START, "other")
                    : new Event.Release(seq, time, held.remove(which), Lease.State.COMPLETED, actual);
        } else if (kind < 42) {
            return new Event.Spare(seq, time, "q" + random.nextInt((int) seq), site(), random.nextDouble());
        } else if (kind < 45) {
            return new Event.Keep(seq, time, held.get(random.nextInt(held.size())), Map.of(site(), 1500L));
        } else if (kind < 47) {
            return new Event.Loan(seq, START.plusSeconds(999_999), "cores:t", "r", "s", 1, 0);
        } else if (kind < 57) {
            Query query = query("r" + seq, List.of(Input.of(List.of("a"), 1, 1)));
            List<Decision.Blocker> blockers =
                    List.of(new Decision.Blocker(random.nextBoolean() ? site() : "a>b", 2, 1));
            String reason = random.nextBoolean() ? "congested" : "over_quota";
            return new Event.Reject(
                    seq, time, query.id(), query, new Decision.Rejection(query.id(), reason, true, null, blockers, ""));
        }
        return admit(seq, time);
    }

    private Event admit(long seq, Instant time) {
        List<Input> inputs = new ArrayList<>();
        List<Placement.Part> parts = new ArrayList<>();
        Map<String, Long> millicores = new HashMap<>();
        Map<String, Long> kbps = new HashMap<>();
        double usd = 0;
        for (int input = 0, count = random.nextInt(1, 4); input < count; input++) {
            int from = random.nextInt(SITES.size());
            double gb = 0.1 + random.nextDouble();
            List<String> route =
                    random.nextInt(3) == 0 ? List.of(SITES.get(from), next(from)) : List.of(SITES.get(from));
            String site = route.get(route.size() - 1);
            inputs.add(Input.of(List.of(SITES.get(from)), gb, 2));
            parts.add(new Placement.Part(input, 1, site, route, List.of(site)));
            millicores.merge(site, random.nextLong(1, 4000), Long::sum);
            if (route.size() > 1) {
                kbps.put(String.join(">", route), 1L);
                usd += gb * USD_PER_GB;
            }
        }
        Map<String, Map<String, Double>> resources =
                random.nextInt(5) == 0 ? Map.of(parts.get(0).site(), Map.of("gpus", 1.5)) : Map.of();
        Query query = query("q" + seq, inputs);
        Placement.Reserved reserved = new Placement.Reserved(millicores, kbps, resources);
        Placement placement = random.nextInt(6) > 0
                ? new Placement(parts, reserved, usd)
                : new Placement(parts, reserved.resourcesOnly(), usd, 0, null, new Placement.Preemptible(1, true));
        Event.Admit admit =
                new Event.Admit(seq, time, query.id(), query, new Decision.Admission(query.id(), placement, 0, 1));
        admissions.put(admit.id(), admit);
        held.add(admit.id());
        return admit;
    }

    private Query query(String id, List<Input> inputs) {
        Map<String, String> labels = new HashMap<>(Map.of(Holder.LABEL, id));
        labels.put("env", random.nextBoolean() ? "prod" : "");
        labels.put("run", "run" + random.nextInt(random.nextInt(10) == 0 ? 1500 : 1_000_000));
        if (random.nextInt(3) > 0) {
            labels.put("job", "jöb" + random.nextInt(30));
        }
        if (events.size() > 1500 && random.nextInt(50) == 0) {
            labels.put("late", "x");
        }
        if (random.nextInt(20) == 0) {
            labels.put("key" + random.nextInt(20), "x".repeat(random.nextInt(200)));
        }
        if (random.nextInt(200) == 0) {
            labels.put("k".repeat(200) + id, id);
        }
        return Query.of(id, 60, inputs)
                .withTenant(random.nextInt(4) > 0 ? "big" : "é" + random.nextInt(tenants))
                .withLeaseS(10 * random.nextInt(1, 4))
                .withLabels(labels);
    }

    private String site() {
        return SITES.get(random.nextInt(SITES.size()));
    }

    private static String next(int site) {
        return SITES.get((site + 1) % SITES.size());
    }
}
