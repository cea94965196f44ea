/** Stands for some servers of a site, and runs the parts that are placed there. */
package dev.tollgate.worker;
