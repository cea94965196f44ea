package dev.tollgate.admission.waiting;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What other cells last said of the resources that queries wait for. An owner hears its borrowers, and they hear only it. */
final class Statements {
    /** @param offset turns the sender's times into this leader's, late by the message's trip */
    record Statement(int cell, Message.Awaited said, long offset) {
        Message.@Nullable Bid bid() {
            return said.bid() == null ? null : said.bid().later(offset);
        }

        List<Message.End> ends() {
            return said.ends() == null
                    ? List.of()
                    : said.ends().stream().map(end -> end.later(offset)).toList();
        }

        long plannedToEndBetween(long from, long to) {
            long amount = 0;
            for (Message.End end : said.ends() == null ? List.<Message.End>of() : said.ends()) {
                amount += end.at() + offset >= from && end.at() + offset <= to ? end.amount() : 0;
            }
            return amount;
        }

        long total() {
            return plannedToEndBetween(Long.MIN_VALUE, Long.MAX_VALUE);
        }

        long stillUsedAt(long at, long now) {
            return total() - plannedToEndBetween(2 * now - at, at);
        }
    }

    private final ResourceStates states;
    private final Map<Integer, Map<Integer, Statement>> byResource = new TreeMap<>();
    private final Map<Integer, Set<Integer>> resourcesByCell = new HashMap<>();

    Statements(ResourceStates states) {
        this.states = states;
    }

    /** Replaces all that the cell has said. */
    void hear(int cell, Map<Integer, Message.Awaited> news, long offset) {
        forget(cell);
        resourcesByCell.put(cell, news.keySet());
        news.forEach((resource, said) -> {
            // The sender may have a later topology.
            if (resource < states.count()) {
                byResource
                        .computeIfAbsent(resource, none -> new TreeMap<>())
                        .put(cell, new Statement(cell, said, offset));
                reviewIfBid(resource, said);
            }
        });
    }

    void forget(int cell) {
        Set<Integer> resources = resourcesByCell.remove(cell);
        for (int resource : resources == null ? Set.<Integer>of() : resources) {
            byResource.computeIfPresent(resource, (same, byCell) -> {
                Statement last = byCell.remove(cell);
                if (last != null) {
                    reviewIfBid(resource, last.said);
                }
                return byCell.isEmpty() ? null : byCell;
            });
        }
    }

    Set<Integer> resources() {
        return byResource.keySet();
    }

    Collection<Statement> about(ResourceState state) {
        Map<Integer, Statement> byCell = byResource.isEmpty() ? null : byResource.get(state.index);
        return byCell == null ? List.of() : byCell.values();
    }

    boolean hasBid(ResourceState state) {
        for (Statement statement : about(state)) {
            if (statement.said.bid() != null) {
                return true;
            }
        }
        return false;
    }

    private void reviewIfBid(int resource, Message.Awaited said) {
        if (said.bid() != null) {
            states.get(resource).touch();
        }
    }
}
