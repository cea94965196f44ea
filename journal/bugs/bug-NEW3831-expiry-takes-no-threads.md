# NEW3831. `expire_snapshots` accepts `max_concurrent_deletes => 0`

Status: fixed

Iceberg refuses a value below 1. The extension's own procedure never read that argument, and expired the snapshots. It now refuses first, in Iceberg's words, and `IcebergTest` compares the two.
A valid value still has no effect, as in Iceberg with a store that deletes in bulk.
