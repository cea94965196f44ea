# KN33. Room whose release was acknowledged is called full at another cell

Status: open

A client completes a query at one cell, and on the answer asks another cell for the same room. If gossip takes over half a second, the ID is rejected as `no_capacity`.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** [J18](bug-J18-release-on-its-way.md)'s fix is a fixed wait for the news (`TimeoutPolicy`).

**Right.** Room whose release was acknowledged is not called full. No fix was tried.

**Expected failure.** `FalseRefusalsTest.roomWhoseReleaseWasAcknowledgedIsNotCalledFullWhileGossipIsSlow` reproduces it in the simulation. It was not run on real processes.
