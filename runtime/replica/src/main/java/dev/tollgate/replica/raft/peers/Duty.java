package dev.tollgate.replica.raft.peers;

/** What a replica is to its cell. In a cell without standbys, each is a voter. */
public enum Duty {
    VOTER,

    /** It holds no records until it is chosen to take a dead voter's place. */
    STANDBY,

    /** A standby has taken its place. Its folder never votes again, and on an empty one it is a standby. */
    REPLACED
}
