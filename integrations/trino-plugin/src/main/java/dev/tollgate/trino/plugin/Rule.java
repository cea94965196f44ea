package dev.tollgate.trino.plugin;

/**
 * Where a table may be. The two differ only for a table whose shards have different allowed sites.
 *
 * @param readAt the sites that all its shards allow, since a query reads them all
 * @param keptWithin the sites that any shard allows, since a row that is written may land in any
 */
public record Rule(Sites readAt, Sites keptWithin) {
    public static final Rule OPEN = new Rule(Sites.ALL, Sites.ALL);

    /** Whether any of this table's values may go to wherever a table with the other rule is stored. */
    boolean mayFlowTo(Rule other) {
        return readAt.containsAll(other.keptWithin);
    }

    /** For a table that has two names, and so must keep to the rules of both. */
    Rule and(Rule other) {
        return new Rule(readAt.intersection(other.readAt), keptWithin.intersection(other.keptWithin));
    }
}
