package dev.tollgate.replica.crash;

import dev.tollgate.model.Decision;
import dev.tollgate.replica.TestCell;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Cuts a cell in two in every way. The larger side must decide, and the smaller must not. */
final class Cuts {
    private static final int MOST = Integer.getInteger("crash.cuts", Integer.MAX_VALUE);

    private Cuts() {}

    /** Returns what was decided meanwhile. */
    static List<Decision> tryAll(TestCell cell, int size, int victim) {
        List<List<Integer>> minorities = IntStream.range(1, 1 << size)
                .filter(members -> 2 * Integer.bitCount(members) < size)
                .mapToObj(members -> IntStream.range(0, size)
                        .filter(one -> (members >> one & 1) == 1)
                        .boxed()
                        .toList())
                .collect(Collectors.toCollection(ArrayList::new));
        List<Decision> decided = new ArrayList<>();
        for (int left = Math.min(minorities.size(), MOST); left > 0; left--) {
            // A new leader tells everyone the voters again, so the cuts that depose one come last.
            int leader = cell.leader();
            minorities.sort(Comparator.<List<Integer>, Boolean>comparing(side -> side.contains(leader))
                    .thenComparing(side -> !side.contains(victim)));
            List<Integer> minority = minorities.remove(0);
            if (minority.contains(victim) && !minority.contains(leader)) {
                // The victim can win only if its log is the longest on its side.
                cell.cutOff(minority.stream().filter(one -> one != victim).toList());
                decided.addAll(cell.admit("ahead" + minorities.size() + "-", 1));
                TestCell.awaitCommitted(cell.get(victim), cell.get(leader).committed());
            }
            decided.add(cell.decideWithout(minority, "cut" + minorities.size()));
            cell.cutOff(List.of());
            cell.awaitAgreement();
        }
        return decided;
    }
}
