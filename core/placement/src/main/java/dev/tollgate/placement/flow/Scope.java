package dev.tollgate.placement.flow;

import java.util.Arrays;

/** The sites that a search may come to. Each has a place, from 0 up, so that a table of them is no larger than the scope. */
final class Scope {
    private static final int OUTSIDE = -1;

    private final int[] sites;
    private final int[] places;
    private int size;

    /** An empty one, in an estate of so many sites. */
    Scope(int estateSites) {
        sites = new int[estateSites];
        places = new int[estateSites];
        Arrays.fill(places, OUTSIDE);
    }

    static Scope whole(int estateSites) {
        Scope whole = new Scope(estateSites);
        for (int site = 0; site < estateSites; site++) {
            whole.add(site);
        }
        return whole;
    }

    void clear() {
        while (size > 0) {
            places[sites[--size]] = OUTSIDE;
        }
    }

    void add(int site) {
        if (!has(site)) {
            places[site] = size;
            sites[size++] = site;
        }
    }

    boolean has(int site) {
        return places[site] != OUTSIDE;
    }

    boolean isWhole() {
        return size == sites.length;
    }

    int size() {
        return size;
    }

    int siteAt(int place) {
        return sites[place];
    }

    int placeOf(int site) {
        return places[site];
    }
}
