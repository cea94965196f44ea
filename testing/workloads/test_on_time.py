"""Run with: python3 -m unittest discover testing/workloads"""

import unittest

from on_time import score
from score import Estate, Json

ESTATE = Estate({"sites": [{"name": "a", "servers": 1, "cores_per_server": 10}], "links": []})
QUERY = {"id": "q", "duration_s": 10, "finish_within_s": 20, "inputs": [{"sites": ["a"], "gb": 0, "cores": 10}]}


def score_at_half_speed(millicores: int) -> Json:
    part = {"input": 0, "share": 1, "site": "a", "route": ["a"], "result_route": ["a"]}
    placement = {"parts": [part], "reserved": {"millicores": {"a": millicores}}, "usd": 0, "floor": 0.5}
    decision = {"id": "q", "at_s": 0, "decision": "admit", "placement": placement}
    speed = {"id": "q", "at_s": 0, "speed": 0.5}
    return score(ESTATE, [{"at_s": 0, "runs_s": 10, "query": QUERY}], [decision], [speed])


class FloorsTest(unittest.TestCase):
    def test_a_query_that_reserves_only_its_floor_is_sound_and_on_time(self) -> None:
        result = score_at_half_speed(5000)
        assert (result["violations"], result["missed_percent"]) == ({}, 0)

    def test_reserving_less_than_the_floor_is_a_violation(self) -> None:
        assert score_at_half_speed(4000)["violations"] == {"less is reserved than the parts need": 1}
