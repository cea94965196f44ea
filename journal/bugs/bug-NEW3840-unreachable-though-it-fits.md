# NEW3840. A query is refused as `unreachable` though it fits on sites that answer

Status: fixed

It was found while tracing [NEW3806](bug-NEW3806-unreachable-with-nothing-down.md).

**Causes.** Both made a rejection, which is final, of what had befallen one placement.

1. When a query's time ran out after a placement had met a silence, that silence became the reason, with no last plan. The query might not need the site, or the site might be back.
2. A placement that had only the rest of the 1.5 s, after a wait or a setback, was refused for its late probe or loan. A lost tour takes about 1 s to show as a silence.

**Fix.** A placement with less than the whole time fails with the cause of what took the time. A named silence ends with a last plan, as a lost race did already.
That plan gives its own reason, or the query gets 429 and stays undecided. `DeadSiteTest` and `LateInputsTest` check the two.

These are single runs of 5 s of `stand-in small slow=0 gap_ms=2 hop_ms=1.5 stolen=0.2`, each with about 160,000 decisions. A patch that was not kept paused the agents, and planned each refused query once more.

| agents' pauses | `unreachable`, before and after | of those, the query fitted at that moment |
| --- | --- | --- |
| 0.7 s, with a chance of 8% each second | 203, 50 | 63, 0 |
| 1 s, with 5% in each 1.3 s | 1,271, 1,243 | 33, 0 |

The runs do not repeat exactly, and most of the first row's other gain is chance.

**What it costs.** Such a query is decided after its client has tried again, which took 2.7 to 3.8 s in all.
