# Stalled readers exhausted a relay

Status: fixed

Readers that took nothing filled a relay's heap, and kept its slots after their query was cancelled, so other tenants got 429.

**Found by** a tester that was a model.

**Cause.** Vert.x queued 16 writes of 256 KB for each, and a plain close waited for those writes.

**Fix.** One write at a time, a close that does not wait, slots sized by the heap and taken back from whoever has most, and bounds on connections and on leases followed. [The relay's entry](../relay.md#readers-that-take-nothing) has the figures.

**Tests.** `StalledReadersTest`, `SlotsTest`, `PermitsTest` and `ClientConnectionsTest`. By its steps, with 512 stalled reads and a cancellation: another query got 429 on the release, and gets 200 now.
