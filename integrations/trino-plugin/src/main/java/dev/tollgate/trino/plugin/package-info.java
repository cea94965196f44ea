/** An access control that runs inside each Trino coordinator, and the rules that it shares with the router. */
package dev.tollgate.trino.plugin;
