"""What a real cluster cannot be made to say on demand."""

import json
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import parse_qs, urlsplit

import pytest

from tollgate import Client, Unavailable

Asked = list[tuple[float, str | None]]
Script = Callable[..., tuple[str, Asked]]


@pytest.fixture
def scripted() -> Iterator[Script]:
    """Starts a node that answers with the given statuses, and then with the last one for ever."""

    def start(
        statuses: list[int],
        delay_s: float = 0,
        refuses: Callable[[float], bool] = lambda _: False,
        starved: bool = False,
    ) -> tuple[str, Asked]:
        asked: Asked = []

        class Handler(BaseHTTPRequestHandler):
            def do_PUT(self) -> None:
                self.rfile.read(int(self.headers["Content-Length"]))
                if refuses(float(parse_qs(urlsplit(self.path).query).get("waited_s", ["0"])[0])):
                    self.answer(400, "waited_s: is not a parameter of this path.")
                else:
                    self.do_GET()

            def do_GET(self) -> None:
                asked.append((time.monotonic(), self.headers["Authorization"]))
                time.sleep(delay_s)
                self.answer(statuses[min(len(asked), len(statuses)) - 1], "Busy.")

            def answer(self, status: int, detail: str) -> None:
                self.send_response(status)
                self.send_header("Content-Type", "application/json")
                self.send_header("Retry-After", "1")
                if starved:
                    self.send_header("Tollgate-Starved", "true")
                self.end_headers()
                self.wfile.write(json.dumps({"id": "q", "decision": "reject", "detail": detail}).encode())

        server = servers.enter_context(HTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        servers.callback(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}", asked

    with ExitStack() as servers:
        yield start


def test_retry_after_bars_one_node_on_503_and_all_on_429(scripted: Script) -> None:
    (first, at_first), (second, at_second) = scripted([503, 200]), scripted([429])
    assert Client([first, second], token="s3cret\n").get("q") is not None
    assert [token for _, token in at_first + at_second] == ["Bearer s3cret"] * 3
    assert at_first[0][0] < at_second[0][0] <= at_first[1][0] - 1


def test_two_nodes_that_are_slow_to_fail_do_not_keep_a_call_from_a_third(scripted: Script) -> None:
    nodes = [scripted([503], 1.2), scripted([503], 1.2), scripted([200])]
    assert Client([url for url, _ in nodes]).get("q") is not None
    assert [len(asked) for _, asked in nodes] == [1, 1, 1]


@pytest.mark.parametrize("knows_waited_s", [True, False])
def test_a_repeated_submit_says_how_long_it_has_waited(scripted: Script, knows_waited_s: bool) -> None:
    told: list[float] = []

    def refuses(waited_s: float) -> bool:
        told.append(waited_s)
        return waited_s > 0 and not knows_waited_s

    urls = [scripted([202, 503], 0.3)[0], scripted([200], refuses=refuses)[0]]
    started_at = time.monotonic()
    assert Client(urls).submit({"id": "q", "duration_s": 1, "inputs": []}).id == "q"
    assert 0.6 <= told[0] <= time.monotonic() - started_at + 0.001
    assert told[1:] == ([] if knows_waited_s else [0])


@pytest.mark.parametrize(("second_starved", "calls"), [(False, [1, 3]), (True, [3, 1])])
def test_a_starved_node_is_passed_over_unless_the_others_are_no_better(
    scripted: Script, second_starved: bool, calls: list[int]
) -> None:
    nodes = [scripted([200], starved=True), scripted([200], starved=second_starved)]
    client = Client([url for url, _ in nodes])
    for _ in range(4):
        client.get("q")
    assert [len(asked) for _, asked in nodes] == calls


def test_patience_ends_with_the_last_cause(scripted: Script) -> None:
    with pytest.raises(Unavailable, match="Busy"):
        Client(scripted([503])[0], patience_s=0.5).get("q")


def test_a_token_never_travels_in_the_clear_to_another_machine() -> None:
    with pytest.raises(ValueError, match="Use https"):
        Client("http://node.invalid:7000", token="s3cret")
