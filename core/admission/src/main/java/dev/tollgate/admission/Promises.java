package dev.tollgate.admission;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Resource;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Adds to each answer about a held lease what only the leader knows: what is down in its placement. */
final class Promises {
    private final ResourceStates stocks;
    private boolean anyDown;

    Promises(LeaderContext term) {
        stocks = term.stocks();
    }

    Consumer<Answer> informing(Consumer<Answer> reply) {
        return answer -> reply.accept(
                anyDown && answer instanceof Answer.Recorded recorded
                        ? new Answer.Recorded(informed(recorded.record()))
                        : answer);
    }

    /** Spares every answer the search through its placement while all is well. */
    void sweep() {
        anyDown = IntStream.range(0, stocks.count())
                .mapToObj(stocks::get)
                .anyMatch(stock -> !stock.reachable || stock.healthy == 0);
    }

    private QueryRecord informed(QueryRecord record) {
        Lease lease = record.lease();
        return lease != null && record.mayRun() && record.decision() instanceof Decision.Admission admission
                ? new QueryRecord(admission, new Lease(lease.state(), lease.remainingS(), down(admission.placement())))
                : record;
    }

    /** A site whose workers are all gone is down for work, though it still carries traffic. */
    private List<String> down(Placement placement) {
        Set<String> down = new TreeSet<>();
        for (Placement.Part part : placement.parts()) {
            addUnreachable(part.route(), down);
            addUnreachable(part.resultRoute(), down);
        }
        placement.reserved().millicores().keySet().stream()
                .filter(site -> stocks.named(site).healthy == 0)
                .forEach(down::add);
        return List.copyOf(down);
    }

    private void addUnreachable(List<String> route, Set<String> down) {
        for (int hop = 0; hop < route.size(); hop++) {
            addIfUnreachable(route.get(hop), down);
            if (hop > 0) {
                addIfUnreachable(Resource.linkName(route.get(hop - 1), route.get(hop)), down);
            }
        }
    }

    private void addIfUnreachable(String resource, Set<String> down) {
        if (!stocks.named(resource).reachable) {
            down.add(resource);
        }
    }
}
