package dev.tollgate.placement.flow;

import dev.tollgate.model.Input;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A demand in which each unit of a splittable input with whole resources is an input of its own, so that the search for
 * unsplittable work can pack the units.
 *
 * @param origins by each of its inputs, the one of the first demand
 */
record SingleUnits(FlowDemand demand, List<Origin> origins) {
    /** More are a packing problem that one search seldom solves. */
    private static final int MOST_INPUTS = 64;

    record Origin(Commodity input, long pieces) {}

    /** Null if it has no such input, or too many units. */
    static @Nullable SingleUnits of(FlowDemand first) {
        List<Input> inputs = new ArrayList<>();
        List<Origin> origins = new ArrayList<>();
        for (FlowTask task : first.tasks) {
            for (Commodity member : task.members()) {
                long pieces = task.whole() ? 1 : Math.max(1, member.steps());
                if (inputs.size() + pieces > MOST_INPUTS) {
                    return null;
                }
                for (int piece = 0; piece < pieces; piece++) {
                    inputs.add(pieceOf(first.query.inputs().get(member.input()), (double) pieces));
                    origins.add(new Origin(member, pieces));
                }
            }
        }
        return inputs.size() > first.commodities.length ? new SingleUnits(first.withInputs(inputs), origins) : null;
    }

    /** The same work, as a share of the first demand's input. */
    Flow.Part inFirst(Flow.Part part, FlowDemand first, FlowNetwork network) {
        Column column = part.column();
        Origin origin = origins.get(column.input);
        int[] route = Arrays.copyOf(column.resources, column.routeLinks);
        int[] resultRoute =
                Arrays.copyOfRange(column.resources, route.length + 1, route.length + 1 + column.resultLinks);
        return new Flow.Part(
                new Column(network, first, origin.input, column.site, route, resultRoute),
                part.share() / (double) origin.pieces);
    }

    private static Input pieceOf(Input input, double pieces) {
        Map<String, Double> resources = new TreeMap<>(input.resources());
        resources.replaceAll((name, amount) -> amount / pieces);
        return new Input(
                        "",
                        input.sites(),
                        input.gb() / pieces,
                        input.cores() / pieces,
                        input.outputGb() / pieces,
                        input.splittable(),
                        input.group(),
                        input.allowedSites())
                .withResources(resources);
    }
}
