package dev.tollgate.pricing;

import java.util.ArrayList;
import java.util.List;

/** The latest so many queries of some kind. */
final class Sample {
    private final int size;
    private final List<Ask> asks = new ArrayList<>();
    private long seen;

    Sample(int size) {
        this.size = size;
    }

    void add(Ask ask) {
        int slot = (int) (seen++ % size);
        if (slot == asks.size()) {
            asks.add(ask);
        } else {
            asks.set(slot, ask);
        }
    }

    List<Ask> asks() {
        return asks;
    }
}
