package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.QueryList;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Makes one page of a list from the cells' pages. Its cursor holds a position for each cell, in their order. */
final class ListPage {
    private static final String START = "s";
    private static final String END = "e";

    /** The first row of a cell's page that has not been taken. */
    private record Head(int cell, Answer.Listed page, int index) {
        Answer.Listed.Item item() {
            return page.items().get(index);
        }
    }

    private final String[] positions;

    /** A cell that was added since the cursor was made starts at its beginning. */
    ListPage(@Nullable String cursor, int cells) {
        String[] given = cursor == null ? new String[0] : cursor.split("_", -1);
        if (!Arrays.stream(given).allMatch(one -> one.matches("s|e|-?[0-9]{1,18}"))) {
            throw new InvalidInputException(
                    "cursor", "is not the 'next' of an earlier page. Leave it out to start again.");
        }
        positions = Arrays.copyOf(given, Math.max(cells, given.length));
        Arrays.fill(positions, given.length, positions.length, START);
    }

    boolean hasMore(int cell) {
        return cell < positions.length && !positions[cell].equals(END);
    }

    @Nullable
    Long position(int cell) {
        return positions[cell].equals(START) ? null : Long.valueOf(positions[cell]);
    }

    /** Each cell's rows keep their own order, whatever its clock did. A cell that is missing keeps its position. */
    QueryList merge(Map<Integer, Answer.Listed> pages, boolean latestFirst, int limit, List<String> missingCells) {
        Comparator<Instant> byTime = Comparator.nullsFirst(Comparator.<Instant>naturalOrder());
        Comparator<Head> order =
                Comparator.comparing((Head head) -> head.item().row().time(), latestFirst ? byTime.reversed() : byTime);
        PriorityQueue<Head> heads = new PriorityQueue<>(order.thenComparingInt(Head::cell));
        pages.forEach((cell, page) -> offer(heads, new Head(cell, page, 0)));
        List<QueryList.Row> rows = new ArrayList<>();
        while (rows.size() < limit && !heads.isEmpty()) {
            Head head = heads.remove();
            rows.add(head.item().row());
            positions[head.cell] = Long.toString(head.item().position());
            offer(heads, new Head(head.cell, head.page, head.index + 1));
        }
        boolean more = pages.keySet().stream().anyMatch(this::hasMore);
        return new QueryList(rows, more ? String.join("_", positions) : null, missingCells);
    }

    private void offer(PriorityQueue<Head> heads, Head head) {
        Long next = head.page.next();
        if (head.index < head.page.items().size()) {
            heads.add(head);
        } else {
            positions[head.cell] = next == null ? END : next.toString();
        }
    }
}
