/** The real leaders, ledgers and agents, joined by a network and a log that exist only in virtual time. */
package dev.tollgate.replay.world;
