/** Fault tests: named scenarios that hurt a cluster of real processes under load, and audit what its clients saw. */
package dev.tollgate.testbed.faults;
