package dev.tollgate.spare;

import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Nested tenants, some with weights, and a few names that are not listed. */
record RandomTenants(TenantTree tree, List<String> listed, List<String> all) {
    static RandomTenants of(Random random, int count, boolean weights) {
        List<TenantLimit> limits = new ArrayList<>();
        int[] depths = new int[count];
        for (int at = 0; at < count; at++) {
            int parent = at == 0 || random.nextInt(4) == 0 ? -1 : random.nextInt(1 + at / 3);
            boolean nested = parent >= 0 && depths[parent] < TenantTree.MAX_LEVELS - 1;
            depths[at] = nested ? depths[parent] + 1 : 0;
            limits.add(TenantLimit.named("t" + at)
                    .parent(nested ? "t" + parent : null)
                    .weight(weights && (at == 0 || random.nextBoolean()) ? Math.pow(10, random.nextInt(-3, 4)) : null)
                    .build());
        }
        List<String> listed = limits.stream().map(TenantLimit::name).toList();
        if (random.nextBoolean()) {
            limits.add(TenantLimit.named(TenantLimit.OTHERS).build());
        }
        List<String> all = new ArrayList<>(listed);
        all.addAll(List.of("", "unlisted", "stranger"));
        return new RandomTenants(
                new TenantTree(new Topology(List.of(new Site("a", "r", 1, 1)), List.of(), limits)), listed, all);
    }

    String any(Random random) {
        return all.get(random.nextInt(all.size()));
    }

    String anyListed(Random random) {
        return listed.get(random.nextInt(listed.size()));
    }
}
