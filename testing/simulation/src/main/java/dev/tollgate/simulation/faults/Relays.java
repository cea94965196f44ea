package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Allowances;
import dev.tollgate.model.Event;
import dev.tollgate.model.Placement;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.replay.world.World;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Relays that claim most admitted queries' allowances. They repeat claims, claim bytes that are sent again, and some restart and claim anew. */
final class Relays implements Watcher {
    /** Other seeds have relays only after their faults, so those that once found a bug still run as they did. */
    static final long FIRST_SEED = 1_900_000;

    private static final long END_OF_SEEDS = 3_000_000;

    private final World world;
    private final FaultDice dice;
    private final Calls calls;
    private final BooleanSupplier running;
    private long runs;

    Relays(World world, FaultDice dice, Calls calls, BooleanSupplier running) {
        this.world = world;
        this.dice = dice;
        this.calls = calls;
        this.running = running;
    }

    static boolean areInTheFaultsOf(long seed) {
        return seed >= FIRST_SEED && seed < END_OF_SEEDS;
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Admit admit && running.getAsBoolean() && dice.chance(0.7)) {
            for (Placement.Part part : admit.decision().placement().parts()) {
                if (part.route().size() > 1 || part.resultRoute().size() > 1) {
                    claim(cell, admit.id(), part.route().size() > 1 ? part.route() : part.resultRoute());
                }
            }
        }
    }

    private void claim(int cell, String id, List<String> route) {
        Request.ClaimAllowance claim = new Request.ClaimAllowance(
                id,
                route.get(route.size() - 1),
                ++runs,
                dice.chance(0.5) ? 1 : dice.scale(1, 1e6),
                Map.of(),
                runs % 3 > 0);
        for (int copy = dice.between(1, 3); copy > 0; copy--) {
            calls.plan(
                    world.scheduler().now() + dice.span(0.001, 3),
                    () -> world.ask(world.group(cell).siteOf(0), cell, claim, answer -> {
                        if (answer instanceof Answer.Allowed) {
                            resend(cell, claim, route);
                        }
                    }));
        }
        if (dice.chance(0.2)) {
            claim(cell, id, route);
        }
    }

    /** From 24 MB to 22 GB, so that caps and budgets refuse some. */
    private void resend(int cell, Request.ClaimAllowance first, List<String> route) {
        for (int round = (int) (first.run() % 4); round > 0 && running.getAsBoolean(); round--) {
            long bytes = (long) (Math.pow(30, 4.0 + round) / first.scale());
            Map<String, Long> byLink =
                    Allowances.links(route).stream().collect(Collectors.toMap(link -> link, link -> bytes));
            Request more = new Request.ClaimAllowance(
                    first.id(), first.site(), first.run(), first.scale(), byLink, first.countsMoney());
            calls.plan(
                    world.scheduler().now() + round * 20L * Timeline.MILLISECOND,
                    () -> world.ask(world.group(cell).siteOf(0), cell, more, answer -> {}));
        }
    }
}
