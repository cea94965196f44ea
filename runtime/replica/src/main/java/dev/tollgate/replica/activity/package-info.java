/** What a cell is doing and did in the last day, for operators. Every replica derives it from the log, and no decision rests on it. */
package dev.tollgate.replica.activity;
