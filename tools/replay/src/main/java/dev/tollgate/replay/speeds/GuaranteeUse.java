package dev.tollgate.replay.speeds;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Tenant;
import dev.tollgate.model.TenantLimit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tells the sites which guarantees are idle, as their owners' probes do in a cluster. A reservation takes its own tenant's first. */
final class GuaranteeUse {
    private record Draw(String site, String tenant, long millicores) {}

    private final Estate estate;
    private final Sharing sharing;
    /** By site, and then by tenant. */
    private final Map<String, Map<String, Long>> idle = new HashMap<>();

    private final Map<String, List<Draw>> drawsById = new HashMap<>();

    GuaranteeUse(Estate estate, Sharing sharing) {
        this.estate = estate;
        this.sharing = sharing;
        for (TenantLimit tenant : estate.topology().tenants()) {
            tenant.guaranteedCores().forEach((site, cores) -> idleAt(site).put(tenant.name(), Math.round(cores * 1e3)));
        }
        idle.keySet().forEach(this::tell);
    }

    void draw(Query query, Placement placement) {
        Tenant tenant = estate.tenants().of(query.tenant());
        if (!tenant.hasGuarantees()) {
            return;
        }
        List<Draw> draws = new ArrayList<>();
        placement.reserved().millicores().forEach((site, millicores) -> {
            long left = millicores;
            for (TenantLimit level : tenant.levels()) {
                long drawn = Math.min(left, idleAt(site).getOrDefault(level.name(), 0L));
                if (drawn > 0) {
                    draws.add(new Draw(site, level.name(), drawn));
                    left -= drawn;
                }
            }
        });
        drawsById.put(query.id(), draws);
        count(draws, -1);
    }

    void release(String id) {
        List<Draw> draws = drawsById.remove(id);
        if (draws != null) {
            count(draws, 1);
        }
    }

    private void count(List<Draw> draws, int sign) {
        for (Draw draw : draws) {
            idleAt(draw.site).merge(draw.tenant, sign * draw.millicores, Long::sum);
            tell(draw.site);
        }
    }

    private void tell(String site) {
        sharing.setIdleGuarantees(estate.resourceIndex(site), new HashMap<>(idleAt(site)));
    }

    private Map<String, Long> idleAt(String site) {
        return idle.computeIfAbsent(site, absent -> new HashMap<>());
    }
}
