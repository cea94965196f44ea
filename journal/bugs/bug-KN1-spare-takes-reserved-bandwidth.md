# KN1. Relays' spare bytes took bandwidth that direct traffic had reserved

Status: fixed

A reviewer that was a model found it by reading. On a policed link, spare filled 93% beside a Trino query's reservation.

**Cause.** Relays [inferred direct traffic from a queue](../spare-links.md), which a policer never builds.

**Fix.** The cluster knows what is reserved. A reader's relay asks it, and the figure travels back along the routes with the rates. A sender keeps back all of it, but for the floors of its own open reads that began before the question.

To turn spare off by default lost: it would have slowed every estate, and left the bug to any that turned it on.

**Cost.** A query's floor is not lent while it has no read open. A relay with readers asks `/v1/capacity` every two seconds. A route whose later relays are of 0.4.0 gets no spare. The delay is [NEW2040](bug-NEW2040-spare-learns-late-of-a-reservation.md).

**Tests.** `SharedLinksTest.spareLeavesAloneWhatAQueryThatReadsNothingHereHasReserved` and `OutgoingLinkTest`.
