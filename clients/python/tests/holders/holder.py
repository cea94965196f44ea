"""Arguments: URL, query file, and optionally "resume". It works until it reads a line, or loses its lease."""

import json
import os
import sys
from pathlib import Path

import tollgate

client = tollgate.Client(sys.argv[1], patience_s=300)
query = json.loads(Path(sys.argv[2]).read_text())
hold = client.resume if sys.argv[3:] else client.reserve
with hold(query["id"] if sys.argv[3:] else query, on_lost=lambda why: os._exit(75)):
    print("working", flush=True)
    input()
