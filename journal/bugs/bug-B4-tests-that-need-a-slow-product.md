# Tests relied on the product being slow

Status: fixed

`NoisyNeighbourIT` needed a fixed flood to outrun the planner, and would fail on a quick enough machine.

**Found by** a reading of the code.

**Fix.** The flood now grows until the cell sheds some of it. The first 100 steps and the assertions are as before, but that an ID such as `wide429` no longer passes for a 429.

`RefillIT` is unchanged. Its history is a fixed count in a fixed format, so its size does not depend on the machine, and it asserts that size.
