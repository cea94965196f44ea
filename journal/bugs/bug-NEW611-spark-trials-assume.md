# NEW611: three of the Spark trials assumed what they should have made sure of

Status: fixed

None of them had a wrong result or a wrong release. Each was a fault of the trial.

| trial | what failed | cause | now |
| --- | --- | --- | --- |
| `spare`, idle links | On a slow, busy machine the statement took 45 s, where half of its paced transfer is 42 s. | It timed a cold driver's whole first statement, to learn a transfer's rate. That took 12.6 s even on four idle cores. | The same limit applies to the time from the link's first byte to its last, by the emulator's counters. |
| `faults`, the driver | "No files are in use" | Since rows are compressed, the connector learns that this statement's output is larger than its input, and reads the table from the driver's site. Nothing was then written at sin. | The statement drops half of its rows, and so has files at both sites. The check is the same. |
| `faults`, the site iad | "The transfer ended before the fault struck" | On busy cores, `tollgate wan cut` took longer to start than the transfer lasted. | The site's processes are stopped first, by a signal. |

Pinned to one busy core, the statement of `spare` took 33.5 s, of which the transfer took 3.0 s.
