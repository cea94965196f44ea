package dev.tollgate.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import org.jspecify.annotations.Nullable;

/** A query that arrives at {@code atS} and, if admitted, completes {@code runsS} later. */
public record TraceLine(double atS, double runsS, Query query) {
    public TraceLine {
        Require.between("at_s", atS, 0, 1e10);
        Require.between("runs_s", runsS, 0, 1e10);
    }

    @JsonCreator
    static TraceLine checked(@Nullable Double atS, @Nullable Double runsS, @Nullable Query query) {
        return new TraceLine(
                Require.present("at_s", atS), Require.present("runs_s", runsS), Require.present("query", query));
    }
}
