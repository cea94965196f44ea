package dev.tollgate.replica.store;

/** A place in the Raft log. A later term is further on, whatever the index. */
public record Position(long term, long index) implements Comparable<Position> {
    /** That of an empty log. */
    public static final Position NONE = new Position(0, -1);

    @Override
    public int compareTo(Position other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    public boolean reaches(Position other) {
        return compareTo(other) >= 0;
    }
}
