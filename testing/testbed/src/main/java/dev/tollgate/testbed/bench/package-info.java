/** The measurements that docs/performance.md reports. */
@NullMarked
package dev.tollgate.testbed.bench;

import org.jspecify.annotations.NullMarked;
