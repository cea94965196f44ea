/** A whole cluster as separate processes on loopback, and the faults that can be done to it. */
package dev.tollgate.testbed.cluster;
