/** Which nodes an estate has, and what each must know of the others, on one machine or on many. */
package dev.tollgate.deploy.layout;
