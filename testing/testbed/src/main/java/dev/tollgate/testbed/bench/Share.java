package dev.tollgate.testbed.bench;

import dev.tollgate.model.Cell;
import dev.tollgate.model.InvalidInputException;
import java.util.Collections;
import java.util.List;

/** One of several processes' part of a load: the queries of some sites, taken cell by cell. */
public record Share(int number, int of) {
    public static final Share ALL = new Share(1, 1);

    public Share {
        if (number < 1 || number > of) {
            throw new InvalidInputException("--share", "must be I/N, with I from 1 to N.");
        }
    }

    public static Share parse(String text) {
        if (!text.matches("[0-9]{1,4}/[0-9]{1,4}")) {
            throw new InvalidInputException("--share", "is '" + text + "'. Write it as I/N, such as 2/8.");
        }
        int slash = text.indexOf('/');
        return new Share(Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
    }

    /** Whole cells if there are enough, so that no history is audited twice. */
    List<String> sites(List<Cell> cells) {
        List<Cell> whole = cells.size() >= of ? slice(cells) : cells;
        List<String> sites =
                whole.stream().flatMap(cell -> cell.sites().stream()).toList();
        return cells.size() >= of ? sites : slice(sites);
    }

    List<String> homes(List<Cell> cells) {
        List<String> sites = sites(cells);
        return cells.stream()
                .filter(cell -> !Collections.disjoint(cell.sites(), sites))
                .map(Cell::name)
                .toList();
    }

    private <T> List<T> slice(List<T> all) {
        return all.subList((number - 1) * all.size() / of, number * all.size() / of);
    }
}
