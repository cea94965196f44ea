/** A whole estate on one machine: processes, an emulated WAN and load. */
package dev.tollgate.testbed;
