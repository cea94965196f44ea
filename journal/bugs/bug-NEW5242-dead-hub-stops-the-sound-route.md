# NEW5242. While a hub's relay is down, a query with no cap gets 503 on its sound route too

Status: open

Rank 2: a wrong refusal that lasts as long as the fault. A model tester found it on a real cluster. RE3's page and the manual admit 503 "while a sender is silent", but the known issues do not. 372f7f3c fails these steps too, with 502.

**Promise.** If a route is broken, the relay tries the input's other routes. Repeated bytes beyond the claim are billed, or get 402 if a cap or budget cannot pay.

**Steps.** `testing/bugs/scripts/dead_hub_stops_the_sound_route.py`

1. Admit a query with no cap, whose 40 MB are split over the priced routes a>c and a>b>c.
2. Open four ranges. Kill b's relay, and leave it down.
3. Resume the ranges.

30 MB arrive. The rest gets 503 at every try, for as long as was tried (30 s), though a>c is sound and has allowance left. That was so in 2 of 2 runs. With no kill, all arrives.

Behind a proxy that accepts connections, as the emulated WAN's do, it is enough to kill the relay before the first read (`before on`). Without the proxy, that case passes.

**Cause.** A broken read's whole rest stays in doubt, at the price of two links. So does a whole request whose connection closes unanswered. Only that route's senders can settle it, and they are asked through the dead hub. `Payments.decide` meanwhile refuses every read that does not fit, and never claims.

**Cure to try.** Ask the source over a route that works. Once a sender has been silent for some seconds, treat it as one that has lost its count: one window for each broken read, and none beyond what the source sent.
