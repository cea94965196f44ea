# RE2. On split routes the margin was 64% of the bill

Status: fixed

**Found by** a model tester. A planned $57.50 got a margin of $37.04. With room for the promised quarter under `max_usd`, the declared file got 402.

**Cause.** The main route may carry the whole input, and the first claim billed that on top of the other routes' shares. A cap scaled both down, so the file no longer fitted the main route.

**Fix.** At feature level 6 the claim bills a quarter of each link's share, and states the links' prices. The relay keeps [one count](../one-count-of-paid-bytes.md) in money, so the main route can use what the others do not. A file that is too dear there takes a cheaper route.

**A wrong guess.** Keeping each route to its share seemed enough. With no margin, the last range but one went to the dear route, and left nothing for the last. A read now leaves enough for the rest of the declared bytes on the cheapest route.

**Cost.** A claim has a new header, and its answer a new field. Below level 6, and for a relay of 0.6.0, the old price stands.

**Tests.** `RelayMoneyIT.theMarginOnSplitRoutesIsAQuarterOfTheBill`, `AllowancesTest`, and `SplitRoutesTest.aFileThatIsTooDearForTheMainRouteTakesACheaperOne`.
