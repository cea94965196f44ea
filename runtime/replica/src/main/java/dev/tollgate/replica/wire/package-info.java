/** Framed connections that any thread can write to without waking another. They carry the log to the followers. */
package dev.tollgate.replica.wire;
