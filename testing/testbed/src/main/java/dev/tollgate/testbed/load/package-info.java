/** Drives a trace through a live cluster, records what the clients saw, and audits it. */
@NullMarked
package dev.tollgate.testbed.load;

import org.jspecify.annotations.NullMarked;
