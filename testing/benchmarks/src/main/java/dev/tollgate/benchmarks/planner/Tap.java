package dev.tollgate.benchmarks.planner;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Policy;
import dev.tollgate.placement.Pricing;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import java.lang.reflect.Proxy;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** Wraps a policy's planners, to watch what they are asked in a replay. */
final class Tap {
    private Tap() {}

    /** Replays the workload in one cell. */
    static void replay(Workload workload, String policy, BiFunction<Estate, Planner, Planner> wrap) {
        replay(workload.topology(), workload, policy, wrap);
    }

    static void replay(
            Topology topology, Iterable<TraceLine> trace, String policy, BiFunction<Estate, Planner, Planner> wrap) {
        Policy tapped = (estate, cell) ->
                tapped(Policies.named(policy).start(estate, cell), planner -> wrap.apply(estate, planner));
        Replay.run(topology, trace, ReplayOptions.of(tapped).withCells(1), ReplayObserver.NONE);
    }

    static Pricing tapped(Pricing pricing, UnaryOperator<Planner> wrap) {
        return (Pricing) Proxy.newProxyInstance(
                Tap.class.getClassLoader(), new Class<?>[] {Pricing.class}, (proxy, method, arguments) -> {
                    Object result = method.invoke(pricing, arguments);
                    return result instanceof Planner planner ? wrap.apply(planner) : result;
                });
    }
}
