/** The system that Tollgate is measured against. See docs/comparison.md. */
package dev.tollgate.peer;
