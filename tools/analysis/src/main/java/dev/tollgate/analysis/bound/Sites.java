package dev.tollgate.analysis.bound;

import dev.tollgate.model.Estate;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sets of sites, by index. */
final class Sites {
    private Sites() {}

    /** Null names all the sites. */
    static boolean[] mask(Estate estate, @Nullable List<String> names) {
        boolean[] mask = new boolean[estate.siteCount()];
        if (names == null) {
            Arrays.fill(mask, true);
        } else {
            names.forEach(name -> mask[estate.siteIndex(name)] = true);
        }
        return mask;
    }
}
