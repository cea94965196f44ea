import dev.tollgate.model.*;
import dev.tollgate.placement.*;
import dev.tollgate.placement.flow.*;
import java.util.*;

/** Every design that was tried, each behind a number that is 0 when it is off. */
public class Trial implements Pricing, Tariff {
    static final int J = 8;
    static double step(String name) { return name.startsWith("k") ? .4 : name.startsWith("e") ? .25 : 1; }
    final Estate estate;
    final int n;
    final Map<String, Double> p;
    double get(String k, double d) { return p.getOrDefault(k, d); }
    double[] two(String k, double d) { double x = get(k, d); return new double[] {x, get(k + "L", x)}; }
    final double window, usd, ship, tR, tF, tA, tM, tWall, tSpot, tRent, rank, noCap, dens, pool, surplus, eSize, prior, memQ, oracle, eTime, tFill, spill;
    final double[] rent, fast, k, hinge, wall, kWall, cls, beta, follow, floor, eLump, mean;
    final int[] kind;
    final double tWallL; final double[] wallR, wallF, self, near, kNear; final double selfCap, kSelf, usdCap, eDur, eBig;
    final double[] cap, refusedSlow, refusedFast, arrivals, meanPrice, meanFill, level, lumpA, lumpB, kw;
    final double[][] classValue, classLoad, classSize, width;
    double last, age, pooled, usualUsd, sumWork, sumCores, scale = 1;
    boolean idle = true;

    Trial(Estate estate, Map<String, Double> p) {
        this.estate = estate; this.p = p; n = estate.resourceCount();
        window = get("_window", 0); usd = get("usd", 30); ship = get("ship", 0); tR = get("tR", 600); tF = get("tF", 30); tA = get("tA", 60); tM = get("tM", 300);
        tWall = get("tWall", 1e9); tSpot = get("tSpot", 1e9); tRent = get("tRent", 1e9); rank = get("rank", 1); noCap = get("noCap", 1); dens = get("dens", 0); pool = get("pool", 0);
        surplus = get("surplus", 0); eSize = get("eSize", .5); prior = get("prior", 1); memQ = get("memQ", 10); oracle = get("_oracle", 0); eTime = get("aTime", 0); tFill = get("tFill", 300); spill = get("spill", 0);
        rent = two("rent", 0); fast = two("fast", 0); k = two("k", 4); hinge = two("hinge", 0); wall = two("wall", 0); kWall = two("kWall", 20); cls = two("cls", 0); beta = two("beta", 1);
        follow = two("follow", 0); floor = two("floor", 0); eLump = two("aLump", 0); mean = two("mean", 0);
        tRun = get("tRun", 0); eRun = get("eRun", .5); bySize = get("_bySize", 0); fine = get("_fine", 3);
        tWallL = get("tWallL", 0); wallR = two("wallR", 0); wallF = two("wallF", 0); self = two("self", 0); near = two("near", 0); kNear = two("kNear", 40); selfCap = get("selfCap", 1e9); kSelf = get("kSelf", 5); usdCap = get("usdCap", 1e9); eDur = get("eDur", 1); eBig = get("big", 0);
        kind = new int[n]; cap = new double[n]; refusedSlow = new double[n]; refusedFast = new double[n]; arrivals = new double[n]; meanPrice = new double[n]; meanFill = new double[n]; level = new double[n];
        lumpA = new double[n]; lumpB = new double[n]; kw = new double[n];
        classValue = new double[n][J]; classLoad = new double[n][J]; classSize = new double[n][J]; width = new double[n][J];
        for (int r = 0; r < n; r++) { kind[r] = estate.resource(r).kind() == Resource.Kind.LINK ? 1 : 0; cap[r] = estate.resource(r).capacity(); kw[r] = kWall[kind[r]]; Arrays.fill(width[r], 1); }
        usualUsd = estate.topology().links().stream().mapToDouble(Link::usdPerGb).average().orElse(1);
    }

    public Planner newPlanner() { FlowPlanner planner = new FlowPlanner(estate, this); planner.usdCap = usdCap; return planner; }

    // Real times, by tenant and planned time.
    static final class Habit { double sum, count, held, began, done, running, at;
        void to(double now, double t) { double k = Math.exp((at - now) / t); held = held * k + running * t * (1 - k); began *= k; done *= k; at = now; } }
    double bySize, fine, tRun, eRun, nowS;
    record Key(String tenant, int bucket) {}
    final Map<Key, Habit> habits = new HashMap<>();
    final Map<String, Double> starts = new HashMap<>();
    Key key(Query q) { return new Key(q.tenant(), (int) Math.round(Math.log(q.durationS()) * fine) + (bySize > 0 ? 10000 * (int) Math.round(Math.log(q.cores()) * bySize) : 0)); }
    Query cached; double cachedS;
    public double expectedS(Query q) {
        if (oracle == 1) return Lab.TRUTH.get()[0];
        if (oracle == 2) return q.durationS();
        if (q == cached) return cachedS;
        Habit t = habits.get(new Key(q.tenant(), 999)), h = oracle == 3 ? null : habits.get(key(q));
        double ratio = t == null ? 1 : (t.sum + prior) / (t.count + prior);
        if (tRun > 0 && h != null) { h.to(Math.max(h.at, nowS), tRun); cached = q; return cachedS = (h.held + prior * ratio * q.durationS()) / (Math.max(0, eRun * h.began + (1 - eRun) * h.done) + prior); }
        if (h != null) ratio = (h.sum + prior * ratio) / (h.count + prior);
        cached = q;
        return cachedS = ratio * q.durationS();
    }
    public void admitted(Query q, Placement pl, double now) { starts.put(q.id(), now); if (tRun > 0) { Habit h = habits.computeIfAbsent(key(q), x -> new Habit()); h.to(now, tRun); h.running++; h.began++; } }
    public void released(Query q, Placement pl, double now) {
        double ratio = (now - starts.remove(q.id())) / q.durationS();
        for (Key key : List.of(key(q), new Key(q.tenant(), 999))) {
            Habit h = habits.computeIfAbsent(key, x -> new Habit());
            if (tRun > 0 && key.bucket != 999) { h.to(now, tRun); h.running--; h.done++; }
            double keep = memQ / (1 + memQ);
            h.sum = h.sum * keep + ratio; h.count = h.count * keep + 1;
        }
    }

    public void offered(Query q, double v, double now) { nowS = now; }
    public void planned(Query q, double v, Verdict verdict, double now) {
        double d = expectedS(q);
        sumWork += q.cores() * d; sumCores += q.cores();
        if (verdict instanceof Verdict.Place place) {
            Placement.Reserved res = place.admission().placement().reserved();
            double net = Math.max(0, v - surplus * place.admission().cost());
            res.millicores().forEach((name, a) -> arrive(estate.resourceIndex(name), a, d, net));
            res.kbps().forEach((name, a) -> arrive(estate.resourceIndex(name), a, d, net));
        } else {
            Decision.Rejection no = ((Verdict.Refuse) verdict).rejection();
            if (!no.retryable()) return;
            double total = 0, w = 1;
            for (int i = 0; i < no.blockedBy().size(); i++, w *= rank) total += w;
            w = v / total * (no.valueNeeded() == null ? noCap : 1);
            if (no.valueNeeded() != null && spill > 0) w *= Math.pow(v / no.valueNeeded(), spill);
            for (Decision.Blocker b : no.blockedBy()) {
                int r = estate.resourceIndex(b.resource());
                double density = v / (Math.max(1, b.needed()) / cap[r] * d);
                double lift = dens > 0 ? w * Math.max(0, 1 - level[r] / (dens * density)) : w;
                refusedSlow[r] += lift / (tR * scale); refusedFast[r] += lift / (tF * scale);
                if (get("_blocked", 1) == 1 && (surplus == 0 || no.valueNeeded() == null)) arrive(r, b.needed(), d, w);
                relevel(r);
                w *= rank;
            }
        }
    }

    void arrive(int r, double amount, double d, double v) {
        double s = Math.min(1, Math.max(1e-6, amount / cap[r])), t = tA * scale;
        arrivals[r] += v / t;
        if (near[kind[r]] > 0 && room != null) { refusedSlow[r] += near[kind[r]] * v * Math.exp(kNear[kind[r]] * (room.used(r) / cap[r] - 1)) / (tR * scale); relevel(r); }
        lumpA[r] += v * Math.sqrt(s); lumpB[r] += v;
        if (cls[kind[r]] > 0) {
            int j = Math.min(J - 1, (int) (-Math.log(s) / Math.log(4)));
            classValue[r][j] += v / t; classLoad[r][j] += s * Math.min(d, tWall * scale) / t;
        }
    }

    void relevel(int r) {
        int c = kind[r];
        double slow = c == 0 ? (refusedSlow[r] + pool * pooled) / (1 + pool) : refusedSlow[r];
        level[r] = floor[c] + rent[c] * slow / warm + fast[c] * refusedFast[r] + follow[c] * meanPrice[r] + mean[c] * arrivals[r];
    }
    double warm = 1; AvailableCapacity room;

    public void advance(AvailableCapacity room, double now) {
        this.room = room;
        double dt = now - last; last = now; age += dt;
        if (eTime > 0 && sumCores > 0) scale = Math.pow(sumWork / sumCores / 100, eTime);
        double eR = Math.exp(-dt / tR / scale), eF = Math.exp(-dt / tF / scale), eA = Math.exp(-dt / tA / scale), eM = Math.exp(-dt / tM / scale), eFill = Math.exp(-dt / tFill / scale);
        warm = get("_warm", 0) > 0 ? 1 - Math.exp(-(age + 60) / tR / scale) : 1;
        pooled = 0;
        for (int s = 0; s < estate.siteCount(); s++) pooled += refusedSlow[estate.compute(s)] / estate.siteCount();
        for (int r = 0; r < n; r++) {
            int c = kind[r];
            double f = room.used(r) / cap[r];
            refusedSlow[r] *= eR; refusedFast[r] *= eF; arrivals[r] *= eA; lumpA[r] *= eR; lumpB[r] *= eR;
            meanFill[r] = f + (meanFill[r] - f) * eFill;
            if (eLump[c] > 0 && lumpB[r] > 0) kw[r] = Math.min(500, kWall[c] * Math.pow(lumpA[r] / lumpB[r] / .07, -2 * eLump[c]));
            double wallNow = wall[c] == 0 ? 0 : wall[c] * arrivals[r] * Math.exp(kw[r] * (f - 1));
            if (cls[c] > 0) {
                double load = 0, size = Math.pow(4, -J + .5);
                for (int j = J - 1; j >= 0; j--, size *= 4) {
                    classValue[r][j] *= eA; classLoad[r][j] *= eA;
                    if (classValue[r][j] < 1e-5) { classValue[r][j] = 0; classLoad[r][j] = 0; continue; }
                    load += classLoad[r][j];
                    width[r][j] = beta[c] * size * Math.pow(1 + load / size, eSize);
                    if (follow[c] > 0 && (1 - f) < 12 * width[r][j]) wallNow += cls[c] * classValue[r][j] * Math.exp((f - 1) / width[r][j]);
                }
            }
            if (self[c] > 0) wallNow += Math.min(level[r], selfCap * arrivals[r]) * self[c] * Math.exp(kSelf * (f - 1)) / follow[c];
            meanPrice[r] = wallNow + (meanPrice[r] - wallNow) * eM;
            relevel(r);
        }
    }

    double weight(Query q) {
        if (ship == 0) return 1 / usd;
        double gb = 0;
        for (Input i : q.inputs()) gb += i.gb() + i.outputGb();
        return 1 / (usd + gb * usualUsd / ship / q.value());
    }

    public Costs idle(Query q, AvailableCapacity room) { return new Bill(weight(q)); }

    public Costs present(Query q, AvailableCapacity room) {
        double d = expectedS(q), w = weight(q), dWall = d / (1 + d / tWall / scale), dRent = 100 * Math.pow(d / 100, eDur) / (1 + d / tRent / scale), spot = 1 / (1 + d / tSpot / scale);
        return new Costs() {
            public double usdWeight() { return w; }
            public double cost(int r, double amount) {
                int c = kind[r];
                double f = room.used(r) / cap[r], s = amount / cap[r], cost = 0;
                if (level[r] > 1e-9) {
                    double g = spot * f + (1 - spot) * meanFill[r], from = Math.max(g, hinge[c]), to = g + s;
                    if (to > from) cost += dRent * level[r] * (Math.exp(k[c] * (from - 1)) * Math.expm1(k[c] * (to - from)) / k[c] - (hinge[c] > 0 ? (to - from) * Math.exp(k[c] * (hinge[c] - 1)) : 0));
                }
                if (wall[c] > 0 && kw[r] * (f + s - 1) > -14) cost += (c == 1 && tWallL > 0 ? d / (1 + d / tWallL / scale) : dWall) * (wall[c] * arrivals[r] + wallR[c] * refusedSlow[r] + wallF[c] * refusedFast[r]) * (Math.exp(kw[r] * (f + s - 1)) - Math.exp(kw[r] * (f - 1))) / kw[r] * 20;
                if (cls[c] > 0) for (int j = 0; j < J; j++) {
                    double u = width[r][j];
                    if (classValue[r][j] > 0 && 1 - f - s < 12 * u) cost += dWall * cls[c] * classValue[r][j] * (Math.exp((f + s - 1) / u) - Math.exp((f - 1) / u));
                }
                return cost;
            }
        };
    }

    public double[] newsFor(int c) { return new double[0]; }
    public void hear(int c, double[] news, double now) {}
    public void amend(Estate e) {}
    public double price(int r, AvailableCapacity room) { return 0; }
}
