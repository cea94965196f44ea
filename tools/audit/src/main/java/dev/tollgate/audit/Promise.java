package dev.tollgate.audit;

import com.fasterxml.jackson.annotation.JsonProperty;

/** What Tollgate guarantees. */
public enum Promise {
    @JsonProperty("capacity")
    CAPACITY(1, "nothing is reserved beyond its capacity"),
    @JsonProperty("durability")
    DURABILITY(2, "a decision is durable and never changes"),
    @JsonProperty("release")
    RELEASE(3, "a reservation is released exactly once"),
    @JsonProperty("reachability")
    REACHABILITY(4, "nothing is admitted on a guess");

    private final int number;
    private final String statement;

    Promise(int number, String statement) {
        this.number = number;
        this.statement = statement;
    }

    public int number() {
        return number;
    }

    public String statement() {
        return statement;
    }
}
