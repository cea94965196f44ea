# Packet loss between continents

## The problem

Losing 2% of the packets tripled the p99. A far query needs several probes, crossings and echoes, and one lost packet holds up all that follows on its connection.

## A model of it

The emulated WAN is a proxy, so it cannot drop packets. `LossyTcp` works out when Linux would send a lost one again, and the emulator and the simulation deliver in order.
The kernel at hand had no `netem`. So I checked the model against its real TCP between two network namespaces, joined by TUN devices and a script that delayed and dropped packets.
The round trip was 150 ms, the loss 2% each way, and the messages 150 bytes, at random times.

| messages a second | over 50 ms late: model, BBR, CUBIC | p99 of the delay, in ms | over 50 ms late, sent on two connections |
| --- | --- | --- | --- |
| 1 | 2.6, 2.4, 3.5% | 350, 379, 392 | 0.1, 0.1, 0.8% |
| 5 | 4.4, 6.0, 7.1% | 316, 355, 386 | 0.2, 0.3, 1.0% |
| 20 | 8.1, 9.7, 12.4% | 195, 216, 225 | 0.8, 0.8, 2.5% |
| 50 | 14.9, 15.9, 23.6% | 187, 200, 228 | 2.5, 3.3, 7.9% |

The model is a little kind. It has no congestion window, and loses no acknowledgement or handshake. The CUBIC run also had more noise from the machine.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Datagrams | No stalls at any rate, but they need keys and firewall rules of their own, and copies too. |
| A copy once a receipt is late | That is known only after a round trip, when TCP is about to repeat it anyway. |
| Filler packets, so that no loss waits for the timeout | A stall still lasts a round trip, and there are more of them, as the table shows. |
| Probes to both of a site's agents | It does nothing for gossip, or for a site with one agent. |
| Copies only once a loss has been seen | Free while healthy, but each stream's first loss is felt in full. |
| **Always a copy on a second connection, for thin streams over long paths** | Chosen: `Copier`. |

An agent answers only the first copy, or the answers would double at each hop. A submit's copy joins its attempt. If one copy gets 429, the node waits for the other's answer, since that one may have been admitted.

## What it gains

`bench wan --long-leases`, with and without `--loss 2`. The local runs are as in [early-pins.md](early-pins.md). No query was refused as unreachable on the real machines, or in `faults packet-loss`.

| p99 | healthy | 2% lost |
| --- | --- | --- |
| emulated, before | 582 ms | 698 ms |
| emulated, early pins alone | 364 ms | 637 ms |
| emulated, with copies | 367, 375 ms | 422, 412, 393 ms |
| `faults packet-loss`, with copies | 466 ms | 571 ms; 875 ms with 10% lost and 30 ms of jitter |
| 24 virtual machines of two cores, with TLS and BBR, before | 361 ms | 698 ms |
| the same, now | 209 ms, and 207 ms with CUBIC | 297 ms |

The machines were 80, 140 and 150 ms apart, with packets of 1,500 bytes, and their traffic passed through tunnels. Two lossy runs with CUBIC have no overall figure, because they
did not end in time. In the one whose log I kept, the p99s of the timed 5 s periods were 206 to 589 ms, with a median of 280 ms.

## What it costs

| | without copies | with |
| --- | --- | --- |
| 12 sites, 2,000 queries a minute: control bytes, summed over all links | 760 KB/s | 1,076 KB/s |
| the same: cores of all replicas, and of all agents | 2.95, 0.56 | 2.98, 0.62 |
| 40 idle sites: bytes | 2,553 KB/s | 4,835 KB/s |
| the same: the emulator's open files | 12,774 | 14,202 |

The CPU at 40 sites was lost in the machine's noise, and 100 sites were not measured. A node copies at most 1,500 messages a second. Past the limits, deciding not to copy takes 35 ns.

## What is left

- **Long replies.** The CUBIC run hung in its audit. A page of events from a far cell took over 3 s, the receipts waited behind it, and the connection was closed as silent, again and again. Arriving bytes now
  count as life, which has a test but was not tried on the machines. CUBIC should carry only about 80 KB/s there, so a large page can still miss its timeout. Compressing pages is the next step.
- **Raft goes once.** A region's cell commits within its region. With `--cells 1`, the healthy p99 was 558 ms. The lossy run gave 1,231 ms, but the machine's load rose tenfold during it, so it shows little.
- **Busy streams** get no copies, and wait as before.
