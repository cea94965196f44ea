"""AC8. A quote refuses a query with a deadline that a submit admits at once. CONTROL=1: the site has room."""

from kit import *


def test(c):
    c.up(estate(dict.fromkeys("abc", ("r", 100))))
    c.admit(query(10 if CONTROL else 100, lease_s=600))
    body = query(50, finish_within_s=600, max_wait_s=0.001)
    quoted = c.sure("POST", "/v1/quote", body)[1]
    start = time.monotonic()
    decided = c.submit(body)
    return outcome(quoted) != outcome(
        decided
    ), f"the quote said {outcome(quoted)}, and the submit {outcome(decided)} after {time.monotonic() - start:.2f} s"


main(test)
