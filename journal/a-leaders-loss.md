# A leader's loss at 70% of the peak

## The question for real machines

At 300 sites, waits were normal only 12 to 18 s after a busy leader's site was lost, and the election needs 1.1 s. On one machine the same loss costs 3 s, so the rest comes of something that only real machines have: TLS, far zones, or cold code on six cores.
Where do those seconds go, at the client, the agents and the successor, for a loss and for a hand-over?

Three cells of the 300-site estate, one in each zone, are the fewest that have its far queries. Each cell loses its leader in turn, so one run gives three losses. The same machines rehearse the run at full size.
